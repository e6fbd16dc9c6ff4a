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

# The workers' state belongs to the first job in the output directory. A later job continues from
# it, and one in a new directory cannot inherit its injected faults.
output_directory='' previous_argument=''
for argument; do
  [[ $previous_argument == --output ]] && output_directory=$argument
  [[ $argument == --output=* ]] && output_directory=${argument#*=}
  previous_argument=$argument
done
mkdir -p -- "${output_directory:?pass --output DIR}" || exit 2
job_file=$output_directory/.slurm-job
[[ -s $job_file ]] || echo "$SLURM_JOB_ID" >"$job_file"
SPRAY_FIRST_JOB_ID=$(tr -cd 0-9 <"$job_file")
export SPRAY_COORDINATOR_ADDRESS SPRAY_STATE_DIR SPRAY_FIRST_JOB_ID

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
# shellcheck disable=SC2317  # srun calls it.
run_worker() {
  local zone=
  # Remove the images of jobs that were abandoned 30 days ago.
  find "$SPRAY_STATE_DIR"/[0-9]*/"$SLURMD_NODENAME" -maxdepth 0 -mtime +30 -exec \
    find {} -maxdepth 1 -regextype egrep -regex '.*/([0-9a-f]{16}-){2}[0-9a-f]{16}[.]leaf' \
    -delete \; 2>/dev/null
  # A requeue that has lost the output directory knows only this job's id.
  if [[ $SPRAY_FIRST_JOB_ID != "$SLURM_JOB_ID" ]]; then
    (umask 077 && mkdir -p "$SPRAY_STATE_DIR/$SPRAY_FIRST_JOB_ID")
    ln -sT "$SPRAY_FIRST_JOB_ID" "$SPRAY_STATE_DIR/$SLURM_JOB_ID" 2>/dev/null
  fi
  [[ ${SLURM_TOPOLOGY_ADDR:-} == *.* ]] && zone=${SLURM_TOPOLOGY_ADDR%.*}
  run_with_restarts spray worker --join "$SPRAY_COORDINATOR_ADDRESS" ${zone:+--zone "$zone"} \
    --state-dir "$SPRAY_STATE_DIR/$SPRAY_FIRST_JOB_ID/$SLURMD_NODENAME"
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
