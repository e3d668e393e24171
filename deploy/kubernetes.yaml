# One data center, in that site's own Kubernetes cluster. README.md says what the network must allow. At each site:
#
#   dc=east
#   kubectl create secret generic cartwheel --from-file=cluster.toml --from-file=tokens
#   mkdir credentials-$dc
#   for pod in $dc-{0..2}; do cartwheel admit --cluster cluster.toml --name $pod --dc $dc credentials-$dc/$pod; done
#   kubectl create secret generic cartwheel-credentials-$dc --from-file=credentials-$dc
#   kubectl create secret tls cartwheel-tls-$dc --cert=cert.pem --key=key.pem   # for *.cartwheel-east.NAMESPACE.svc
#   sed -e "s/DATACENTER/$dc/g" \
#       -e "s/SEEDS/east.carts.example.com:9080,central.carts.example.com:9080,west.carts.example.com:9080/" \
#       -e "s|POD_NETWORKS|10.64.0.0/12|" kubernetes.yaml | kubectl apply -f -
apiVersion: v1
kind: Service
metadata:
  name: cartwheel-DATACENTER
spec:
  clusterIP: None
  # Seeds are looked up before any pod is ready.
  publishNotReadyAddresses: true
  selector: { app: cartwheel, dc: DATACENTER }
  ports:
    - { name: http, port: 8080 }
    - { name: redis, port: 6379 }
    - { name: redis-cluster, port: 16379 }
---
# Only nodes and the sites' pod networks reach the peer port, and only pods that are labelled as clients reach the others.
# Label Prometheus so too. For clients in another namespace, add a namespaceSelector. This needs a network plugin that enforces policies.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: cartwheel
spec:
  podSelector:
    matchLabels: { app: cartwheel }
  policyTypes: [Ingress, Egress]
  ingress:
    # A selector finds only this site's pods, so the other sites' are known by their addresses.
    - from: [{ podSelector: { matchLabels: { app: cartwheel } } }, { ipBlock: { cidr: POD_NETWORKS } }]
      ports: [{ port: 9080, protocol: TCP }, { port: 9080, protocol: UDP }]
    - from: [{ podSelector: { matchLabels: { cartwheel-client: "true" } } }]
      ports: [{ port: 8080, protocol: TCP }, { port: 6379, protocol: TCP }, { port: 16379, protocol: TCP }]
  egress:
    - to: [{ podSelector: { matchLabels: { app: cartwheel } } }, { ipBlock: { cidr: POD_NETWORKS } }]
      ports: [{ port: 9080, protocol: TCP }, { port: 9080, protocol: UDP }]
    # To look up the seeds. With --backup-url, add a rule for the bucket.
    - ports: [{ port: 53, protocol: UDP }, { port: 53, protocol: TCP }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cartwheel
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: cartwheel }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: DATACENTER
spec:
  serviceName: cartwheel-DATACENTER
  replicas: 3
  podManagementPolicy: Parallel
  # Otherwise the sites could roll at once, and stop a key's owners together. After a change, run this at one site after another:
  #   for pod in $(kubectl get pods -l app=cartwheel -o name); do kubectl delete $pod; done
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: cartwheel, dc: DATACENTER }
  template:
    metadata:
      labels: { app: cartwheel, dc: DATACENTER }
    spec:
      # The longest that a pod waits, in its preStop hook, for the others to catch up. It is then stopped all the same.
      terminationGracePeriodSeconds: 3600
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          # A node takes its pod's IP for its machine. To run several on one machine, give them --machine instead.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: cartwheel }
      containers:
        - name: cartwheel
          image: cartwheel:0.4.0
          args:
            - node
            - --name=$(POD_NAME)
            - --dc=DATACENTER
            - --cluster=/etc/cartwheel/cluster.toml
            - --credential=/etc/cartwheel-credential
            - --tokens-file=/etc/cartwheel/tokens
            - --data-dir=/var/lib/cartwheel/data
            - --peer-addr=$(POD_IP):9080
            - --http-addr=0.0.0.0:8080
            - --redis-addr=0.0.0.0:6379
            - --advertise-http=$(POD_NAME).cartwheel-DATACENTER.$(POD_NAMESPACE).svc:8080
            - --advertise-redis=$(POD_NAME).cartwheel-DATACENTER.$(POD_NAMESPACE).svc:6379
            - --tls-cert=/etc/cartwheel-tls/tls.crt
            - --tls-key=/etc/cartwheel-tls/tls.key
            - --seed=SEEDS
            - --log-format=json
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          ports:
            - { name: http, containerPort: 8080 }
            - { name: redis, containerPort: 6379 }
            - { name: redis-cluster, containerPort: 16379 }
            - { name: peer-tcp, containerPort: 9080 }
            - { name: peer-udp, containerPort: 9080, protocol: UDP }
          readinessProbe:
            httpGet: { path: /health/ready, port: http, scheme: HTTPS }
            periodSeconds: 2
          # A node is ready as soon as it takes writes, which can be before it votes. So the next one goes on serving until
          # the cluster can do without it.
          lifecycle:
            preStop:
              httpGet: { path: "/health/stoppable?wait=true", port: http, scheme: HTTPS }
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/cartwheel }
            - { name: run, mountPath: /run/cartwheel }
            - { name: tls, mountPath: /etc/cartwheel-tls, readOnly: true }
            - { name: secrets, mountPath: /etc/cartwheel, readOnly: true }
            # The container sees its own credential and no other.
            - { name: credentials, mountPath: /etc/cartwheel-credential, subPathExpr: $(POD_NAME), readOnly: true }
      volumes:
        - name: run
          emptyDir: { medium: Memory }
        - name: credentials
          secret: { secretName: cartwheel-credentials-DATACENTER, defaultMode: 0440 }
        - name: tls
          secret: { secretName: cartwheel-tls-DATACENTER, defaultMode: 0440 }
        - name: secrets
          secret: { secretName: cartwheel, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
