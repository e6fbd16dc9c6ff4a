/* The establishment of src/cluster/takeover.md: two coordinators start one run with --resume in
 * empty directories, on three workers. At most one start may become established; takeover.pml
 * covers its decisions from then on. tests/model/check-model runs it.
 *
 * A worker follows one coordinator at a time and moves at any time, which the coordinator need not
 * notice. An election needs no majority here, which covers every set of first voters.
 *
 * Each DEFECT_* option removes one rule, and must make the check fail. */
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#define START_COUNT MAX_EPOCH /* The index of a start is its first epoch, less 1. */

#define BIT(index) (1 << (index))
#define MAX(a, b) (a > b -> a : b)
#define IS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= 2)
#ifdef DEFECT_NO_ACCEPTED_EPOCH
#define RANK(r) (256 * r.is_established + r.epoch)
#else
#define RANK(r) (256 * r.is_established + 16 * r.accepted_epoch + r.epoch)
#endif

typedef Record { byte epoch; byte accepted_epoch; bit is_established } /* Epoch 0: there is none. */
typedef Disk { Record records[START_COUNT] }

Disk disks[3];
byte followed_coordinator[3];
byte last_epoch, established_starts;
hidden byte i;

inline clear_record(r) { r.epoch = 0; r.accepted_epoch = 0; r.is_established = 0 }

inline merge_record(target, source) {
#ifdef DEFECT_FORGOTTEN_ACCEPTANCE
  target.accepted_epoch = (source.epoch > target.epoch -> 0 : target.accepted_epoch);
#endif
  target.accepted_epoch = MAX(target.accepted_epoch, source.accepted_epoch);
  target.is_established = (source.epoch >= target.epoch && source.is_established) ||
                          (target.epoch >= source.epoch && target.is_established);
  target.epoch = MAX(target.epoch, source.epoch)
}

inline restart_coordinator() {
  for (i : 0 .. START_COUNT - 1) { clear_record(seen[i]) }
  for (i : 0 .. 2) {
    followed_coordinator[i] = (followed_coordinator[i] == id -> 0 : followed_coordinator[i])
  }
  start = 0; clear_record(record); answers = 0; seen_starts = 0
}

inline join_worker(worker) {
  followed_coordinator[worker] = id;
  for (i : 0 .. START_COUNT - 1) {
    seen_starts = seen_starts | (disks[worker].records[i].epoch != 0 -> BIT(i) : 0);
    if
    :: record.epoch == 0 -> merge_record(seen[i], disks[worker].records[i])
    :: else
    fi
  }
  if
  :: record.epoch != 0 && (disks[worker].records[start].epoch > record.epoch
#ifndef DEFECT_NO_FENCE
       || (!record.is_established && (seen_starts & ~BIT(start)) != 0)
#endif
     ) -> restart_coordinator()
  :: else
  fi
}

inline store_record(worker) {
  merge_record(disks[worker].records[start], record); answers = answers | BIT(worker)
}

#define CAN_STORE(worker) (record.epoch != 0 && followed_coordinator[worker] == id && \
                           (answers & BIT(worker)) == 0)

proctype coordinator(byte id) {
  Record record, seen[START_COUNT];
  byte start, answers, seen_starts;
end:
  do
  :: d_step { record.epoch != 0 -> restart_coordinator() }
  :: d_step { followed_coordinator[0] != id -> join_worker(0) }
  :: d_step { followed_coordinator[1] != id -> join_worker(1) }
  :: d_step { followed_coordinator[2] != id -> join_worker(2) }
  :: d_step { record.epoch == 0 && last_epoch < MAX_EPOCH -> /* The election. */
       start = last_epoch; last_epoch++;
       for (i : 0 .. START_COUNT - 1) { start = (RANK(seen[i]) > RANK(seen[start]) -> i : start) }
       merge_record(record, seen[start]);
       for (i : 0 .. START_COUNT - 1) { clear_record(seen[i]) }
       record.epoch = last_epoch }
  :: d_step { CAN_STORE(0) -> store_record(0) }
  :: d_step { CAN_STORE(1) -> store_record(1) }
  :: d_step { CAN_STORE(2) -> store_record(2) }
  :: d_step {
#ifdef DEFECT_FIRST_VOTERS_ESTABLISH
       answers != 0 &&
#else
       IS_MAJORITY(answers) &&
#endif
       !record.is_established ->
       answers = 0;
       record.is_established = record.accepted_epoch == record.epoch;
       record.accepted_epoch = record.epoch;
       established_starts = established_starts | (record.is_established -> BIT(start) : 0);
       assert((established_starts & (established_starts - 1)) == 0) }
  od
}

init { atomic { run coordinator(1); run coordinator(2) } }
