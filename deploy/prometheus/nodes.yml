# Each node's client address and name.
- {targets: ["10.0.1.1:7401"], labels: {node: north-1}}
- {targets: ["10.0.1.2:7401"], labels: {node: north-2}}
- {targets: ["10.0.1.3:7401"], labels: {node: north-3}}
- {targets: ["10.0.2.1:7401"], labels: {node: south-1}}
- {targets: ["10.0.2.2:7401"], labels: {node: south-2}}
- {targets: ["10.0.2.3:7401"], labels: {node: south-3}}
- {targets: ["10.0.3.1:7401"], labels: {node: witness-1}}
- {targets: ["10.0.3.2:7401"], labels: {node: witness-2}}
- {targets: ["10.0.3.3:7401"], labels: {node: witness-3}}
