#!/usr/bin/env bash
#SBATCH --job-name=spray
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# Usage: sbatch --nodes=N spray.sbatch run|sweep SCENARIO --output DIR [OPTION...]
#
# Runs a worker on each node, and the coordinator on the first. The script restarts either after a
# failure, and Slurm requeues the job if the first node is lost. `spray` must be on the PATH, and
# SPRAY_TOKEN in the environment. SPRAY_PORT and SPRAY_STATE_DIR override the defaults below.
set -u

port=${SPRAY_PORT:-7000}
SPRAY_COORDINATOR_ADDRESS=$(hostname):$port
SPRAY_STATE_DIR=${SPRAY_STATE_DIR:-/var/tmp/spray-$UID}
export SPRAY_COORDINATOR_ADDRESS SPRAY_STATE_DIR

# Repeats a command that fails with status 3 or is killed, up to 20 times.
run_with_restarts() {
  local attempt status
  for ((attempt = 0; attempt <= 20; ++attempt)); do
    "$@"
    status=$?
    ((status < 3)) && break
    sleep 1
  done
  return "$status"
}

# With a topology plugin, SLURM_TOPOLOGY_ADDR is the node's switches and then its name.
# A requeue keeps the job's id, so only the same job finds the workers' records.
# shellcheck disable=SC2317  # srun calls it.
run_worker() {
  local zone=
  [[ ${SLURM_TOPOLOGY_ADDR:-} == *.* ]] && zone=${SLURM_TOPOLOGY_ADDR%.*}
  run_with_restarts spray worker --join "$SPRAY_COORDINATOR_ADDRESS" ${zone:+--zone "$zone"} \
    --state-dir "$SPRAY_STATE_DIR/$SLURM_JOB_ID/$SLURMD_NODENAME"
}
export -f run_with_restarts run_worker

srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none bash -c run_worker &
# Slurm runs one instance of a job at a time, and may requeue it on other nodes.
run_with_restarts spray "$@" --resume --single-coordinator \
  --listen "0.0.0.0:$port" --expect-workers "$SLURM_JOB_NUM_NODES"
status=$?
# The end of the job would kill the workers before they have removed their files.
((status < 2)) && timeout 30 tail --pid=$! --follow /dev/null
exit "$status"
