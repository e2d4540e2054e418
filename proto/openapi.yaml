# What the schema cannot say about itself, for docs/openapi.swagger.yaml. Read by `make generate`.
openapiOptions:
  file:
    - file: homeward/v1/access.proto # The first file speaks for all of them.
      option:
        info:
          title: Homeward
          version: v1
          description: >-
            Homeward's calls as JSON. docs/api.md says which answers are final. The methods that
            stream need a gRPC or Connect client, and are not usable from this description.
        schemes: [HTTPS, HTTP]
        securityDefinitions:
          security:
            token:
              type: TYPE_API_KEY
              in: IN_HEADER
              name: Authorization
              description: The word Bearer, a space, and the token.
        security:
          - securityRequirement:
              token: {}
        responses:
          default:
            description: >-
              An object with a code, such as "unavailable", and a message. The codes already_exists,
              invalid_argument, unauthenticated and permission_denied are final. Any other leaves a write undecided.
            schema:
              jsonSchema:
                type: [OBJECT]
