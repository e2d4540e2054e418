# One budget for every site: an eviction in each at once could take a shard's majority.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: homeward
  namespace: homeward
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: homeward}
