# A storm of connections
