# Replace the image with one that has spray on its PATH, and set the number of workers in the two
# marked lines. Then:
#
#   kubectl create secret generic spray --from-literal=token="$(head -c 32 /dev/urandom | base64)"
#   kubectl create configmap spray --from-file=scenario.toml
#   kubectl apply -f spray.yaml
#
# Kubernetes replaces a lost coordinator's pod, and --resume takes the workers over.
apiVersion: v1
kind: Service
metadata:
  name: spray-coordinator
spec:
  clusterIP: None  # No address translation, so the coordinator sees each worker's own address.
  selector:
    app: spray-coordinator
  ports:
    - port: 7000
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: spray-results
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests:
      storage: 100Gi
---
apiVersion: batch/v1
kind: Job
metadata:
  name: spray-coordinator
spec:
  backoffLimit: 20
  podFailurePolicy:
    rules:
      # Status 1: the run has finished with failed writes. Status 2: invalid input.
      - action: FailJob
        onExitCodes: {operator: In, values: [1, 2]}
  template:
    metadata:
      labels:
        app: spray-coordinator
    spec:
      restartPolicy: Never
      containers:
        - name: coordinator
          image: spray
          command:
            - spray
            - run
            - /scenario/scenario.toml
            - --resume
            - --single-coordinator  # Every pod of this job has the same volume.
            - --output=/data/results
            - --listen=0.0.0.0:7000
            - --expect-workers=32  # The number of workers.
          env:
            - name: SPRAY_TOKEN
              valueFrom:
                secretKeyRef: {name: spray, key: token}
          volumeMounts:
            - {name: scenario, mountPath: /scenario}
            - {name: results, mountPath: /data}
      volumes:
        - name: scenario
          configMap: {name: spray}
        - name: results
          persistentVolumeClaim: {claimName: spray-results}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: spray-worker
spec:
  parallelism: 32  # The number of workers.
  backoffLimit: 1000
  template:
    spec:
      restartPolicy: OnFailure
      containers:
        - name: worker
          image: spray
          # Each node is a zone, so the two copies of an image never share one.
          command:
            - spray
            - worker
            - --join=spray-coordinator:7000
            - --zone=$(NODE_NAME)
            - --state-dir=/state/spray
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: SPRAY_TOKEN
              valueFrom:
                secretKeyRef: {name: spray, key: token}
          resources:
            limits: {cpu: 8, memory: 32Gi}
          volumeMounts:
            - {name: state, mountPath: /state}
      volumes:
        - name: state
          emptyDir: {}
