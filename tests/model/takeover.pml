/* The voting protocol of src/cluster/takeover.md: two coordinators, their output directories,
 * three workers and a replacement. tests/model/check-model runs it.
 *
 * A coordinator contacts any voter at any time, or never, which covers partitions, pauses, crashes
 * and hung disks. A worker with an empty or a restored disk has a new id: its old id never answers
 * again, and REPLACEMENT may join. Sets of voters and of faults are bit masks.
 *
 * Each DEFECT_* option removes one rule, and must make the check fail. */
#define REPLACEMENT 3
#define VOTER_COUNT 6 /* 4 and 5 are the output directories. */
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS 7
#endif

#define BIT(index) (1 << (index))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + \
                    ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define HAS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#ifdef DEFECT_NO_JOINT_MAJORITY
#define HAS_QUORUM(set, r) HAS_MAJORITY(set, (r.next_voters != 0 -> r.next_voters : r.voters))
#else
#define HAS_QUORUM(set, r) (HAS_MAJORITY(set, r.voters) && \
                            (r.next_voters == 0 || HAS_MAJORITY(set, r.next_voters)))
#endif

typedef Record { byte version; byte voters; byte next_voters; byte faults; bit is_sealed }

Record stored[VOTER_COUNT];
byte promised[VOTER_COUNT];
byte last_epoch, confirmed_faults, finished_faults;
bit has_finished, has_changed_voters, has_restored_disk;

inline copy_record(target, source) {
  target.version = source.version; target.voters = source.voters;
  target.next_voters = source.next_voters; target.faults = source.faults;
  target.is_sealed = source.is_sealed
}

/* The output directory stores each revision before a worker does. */
inline publish_record() {
  record.version++; copy_record(stored[directory], record); answers = BIT(directory)
}

inline contact_worker(worker) {
  if
  :: promised[worker] > epoch -> skip
  :: promised[worker] <= epoch && !is_leader ->
#ifndef DEFECT_FORGOTTEN_PROMISE
     promised[worker] = epoch;
#endif
     answers = answers | BIT(worker);
     seen_faults = seen_faults | stored[worker].faults;
     if
     :: stored[worker].version > record.version -> copy_record(record, stored[worker])
     :: else
     fi
  :: promised[worker] <= epoch && is_leader ->
     promised[worker] = epoch; copy_record(stored[worker], record); answers = answers | BIT(worker)
  fi
}

#define CAN_CONTACT(worker) (epoch != 0 && (answers & BIT(worker)) == 0)
#define IS_COMMITTED (is_leader && HAS_QUORUM(answers, record))

proctype coordinator(byte directory) {
  Record record;
  byte epoch, answers, seen_faults;
  bit is_leader;
end:
  do
  :: d_step { /* A start or a restart: only the output directory remains. */
       last_epoch < MAX_EPOCH -> last_epoch++; epoch = last_epoch; is_leader = 0;
       copy_record(record, stored[directory]); seen_faults = record.faults; answers = BIT(directory) }
  :: d_step { CAN_CONTACT(0) -> contact_worker(0) }
  :: d_step { CAN_CONTACT(1) -> contact_worker(1) }
  :: d_step { CAN_CONTACT(2) -> contact_worker(2) }
  :: d_step { CAN_CONTACT(REPLACEMENT) && has_changed_voters -> contact_worker(REPLACEMENT) }
  :: d_step { epoch != 0 && !is_leader && HAS_QUORUM(answers, record) ->
       is_leader = 1;
#ifdef DEFECT_NO_SEAL
       record.is_sealed = 0;
#endif
       record.faults = (record.is_sealed -> record.faults : record.faults | seen_faults);
       seen_faults = 0; record.version = 16 * epoch; publish_record() }
  :: d_step { is_leader && !record.is_sealed && (record.faults & BIT(directory - 4)) == 0 ->
       record.faults = record.faults | BIT(directory - 4); publish_record() }
  :: d_step { is_leader && !record.is_sealed -> record.is_sealed = 1; publish_record() }
  :: atomic { IS_COMMITTED && record.next_voters == 0 && !has_changed_voters ->
       has_changed_voters = 1;
       if
       :: record.next_voters = BIT(0) | BIT(REPLACEMENT) | BIT(directory)
       :: record.next_voters = BIT(REPLACEMENT)
       fi;
       publish_record() }
  :: d_step { IS_COMMITTED && record.next_voters != 0 ->
       record.voters = record.next_voters; record.next_voters = 0; publish_record() }
  :: d_step { IS_COMMITTED -> /* spray inject succeeds; if sealed, the run exits with status 0. */
       confirmed_faults = confirmed_faults | record.faults;
       if
       :: record.is_sealed && !has_finished -> has_finished = 1; finished_faults = record.faults
       :: else
       fi;
       assert(!has_finished || confirmed_faults == finished_faults);
       assert(!record.is_sealed || record.faults == finished_faults) }
#ifdef DEFECT_OLD_DISK_KEEPS_ID
  :: d_step { !has_restored_disk -> has_restored_disk = 1; promised[0] = 0;
       stored[0].version = 1; stored[0].voters = FIRST_VOTERS; stored[0].next_voters = 0;
       stored[0].faults = 0; stored[0].is_sealed = 0 }
#endif
  od
}

init {
  byte voter;
  atomic {
    for (voter : 0 .. VOTER_COUNT - 1) {
      if
      :: (FIRST_VOTERS | BIT(4)) & BIT(voter) ->
         stored[voter].version = 1; stored[voter].voters = FIRST_VOTERS
      :: else
      fi
    }
    run coordinator(4); run coordinator(5)
  }
}
