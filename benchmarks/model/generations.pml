/* Safety model of generations, the recovery rule and crash vectors.
 *
 * check_generations.py defines the bounds, the machine sets and the mutations.
 *
 * - Entry IDs increase, and an entry determines its predecessors. So a log is a bit set of IDs, and
 *   "is a prefix of" is "is a subset of".
 * - A request and its reply are one step. The reply can be lost. Winning, committing and finishing
 *   a recovery are separate steps, so they can use replies of any age. Requests are not delayed.
 * - A step copies a whole log, and its writes are durable at once.
 * - A crash vector is a bit set of restart events, so incarnations increase by assumption.
 * - A machine that takes no step is stopped, paused or partitioned. No machine has to retire.
 * - Machine m has the key m % KEY_COUNT, so a new machine can have an old machine's key.
 */

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define NO_GENERATION 3
#define NO_MACHINE 7
#define GENERATION_COUNT (1 + MAX_PLANNED + MAX_FORCED)
#define ENTRY_COUNT (MAX_CAMPAIGNS + MAX_PROPOSALS + MAX_PLANNED + MAX_FORCED)
#if ENTRY_COUNT > 8 || GENERATION_COUNT > 3 || MACHINE_COUNT > 6 || MAX_RESTARTS > 3
#error "a bound exceeds the width of its field"
#endif

typedef Disk {
    unsigned log : 8; unsigned generation : 2; unsigned voter_id : 2; unsigned term : 3;
    unsigned crash_vector : 3; unsigned is_sealed : 1  /* An empty directory is sealed too. */
}
typedef Memory {
    unsigned role : 2; unsigned is_active : 1; unsigned may_vote : 1;
    unsigned responders : 6;  /* Keys that voted, or that confirmed the leader's round. */
    unsigned active_responders : 6;
    unsigned acknowledgers : 6;  /* Keys of active voters that store the leader's whole log. */
    unsigned restarted_keys : 6;  /* Since the vote request, which names their old incarnation. */
    unsigned was_sealed_intact : 1  /* History variable. */
}
typedef Generation {
    unsigned base_log : 8; unsigned machines : 6; unsigned parent : 2; unsigned is_planned : 1;
    unsigned is_effective : 1; unsigned planned_ancestors : 3;
    unsigned lineage : 2;  /* History variable: generations of one lineage may lose nothing. */
    unsigned elected_terms : 8;  /* History variable. */
    unsigned voter_ids : 12;  /* Two bits per key; 0 if the key is no voter. */
    unsigned reported_log : 8  /* History variable, of the lineage with this index. */
}

Disk disks[MACHINE_COUNT];
Memory memories[MACHINE_COUNT];
Generation generations[GENERATION_COUNT];
Disk backup;
byte entry_terms[ENTRY_COUNT];
byte restart_keys[3];
unsigned backup_machine : 3 = NO_MACHINE;
unsigned lost_machines : 6;  /* Rolled back, and not yet recovered. */
unsigned archive_log : 8;
unsigned entry_count : 4; unsigned generation_count : 2; unsigned campaign_count : 3;
unsigned proposal_count : 2; unsigned restart_count : 2; unsigned rollback_count : 2;
unsigned planned_count : 2; unsigned forced_count : 2;

hidden int i, other, events, log_bits, position, own_position, successor, count, is_valid;

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT_BITS(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define IS_PREFIX(a, b) (((a) & ~(b)) == 0)
#define KEY(m) ((m) % KEY_COUNT)
#define GENERATION(m) generations[disks[m].generation]
#define VOTER_ID(g, m) ((generations[g].voter_ids >> (2 * KEY(m))) & 3)
#define VOTER_COUNT(m) COUNT_BITS(GENERATION(m).machines)
#define MAJORITY(m) (VOTER_COUNT(m) / 2 + 1)

#ifdef NO_SPARE_VOTE
#define SUSPECT_COUNT(m) 0
#else
#define SUSPECT_COUNT(m) (memories[m].responders != memories[m].active_responders)
#endif
/* `is_quorum` of replication/quorum.py. */
#define HAS_QUORUM(m) (COUNT_BITS(memories[m].responders) >= MAJORITY(m) && \
    COUNT_BITS(memories[m].responders) - SUSPECT_COUNT(m) > VOTER_COUNT(m) - MAJORITY(m))

#ifdef NO_SEAL
#define IS_VOTER(m) (disks[m].generation != NO_GENERATION)
#else
#define IS_VOTER(m) (!disks[m].is_sealed)
#endif
#ifdef NO_GENERATION_CHECK
#define IS_SAME_GENERATION(a, b) true
#else
#define IS_SAME_GENERATION(a, b) (disks[a].generation == disks[b].generation)
#endif
#ifdef RUNS_CLONE
#define LACKS_OWN_EVENT(a, b, n) \
    (HAS(disks[b].crash_vector & ~disks[a].crash_vector, n) && restart_keys[n] == KEY(a))
#define IS_SUPERSEDED(a, b) \
    (LACKS_OWN_EVENT(a, b, 0) || LACKS_OWN_EVENT(a, b, 1) || LACKS_OWN_EVENT(a, b, 2))
#else
#define IS_SUPERSEDED(a, b) false
#endif
#define ARE_PEERS(a, b) (KEY(a) != KEY(b) && IS_VOTER(a) && IS_VOTER(b) && \
    IS_SAME_GENERATION(a, b) && !IS_SUPERSEDED(a, b) && !IS_SUPERSEDED(b, a))
#define HAS_NEW_EVENTS(a, b) (!IS_PREFIX(disks[b].crash_vector, disks[a].crash_vector))

#ifdef NO_VOTER_IDS
#define IS_NAMED(g, m) (VOTER_ID(g, m) != 0 && (disks[m].generation < g || \
    disks[m].generation == NO_GENERATION))
#else
#define IS_NAMED(g, m) (disks[m].voter_id != 0 && VOTER_ID(g, m) == disks[m].voter_id && \
    (disks[m].is_sealed || HAS(generations[g].planned_ancestors, disks[m].generation)))
#endif

inline compute_position(log_value, result) {
    result = 0;
    for (i : 0 .. ENTRY_COUNT - 1) {
        if
        :: HAS(log_value, i) -> result = 16 * entry_terms[i] + result % 16 + 1
        :: else
        fi
    }
}

/* Set `successor` to the planned generation whose record is in the log of m, or to 0. */
inline find_successor(m) {
    successor = 0;
    for (i : 1 .. generation_count - 1) {
        if
        :: generations[i].is_planned && generations[i].parent == disks[m].generation &&
           IS_PREFIX(generations[i].base_log, disks[m].log) -> successor = i
        :: else
        fi
    }
}

inline reset_role(m) {
    memories[m].role = FOLLOWER; memories[m].responders = 0; memories[m].active_responders = 0;
    memories[m].acknowledgers = 0; memories[m].restarted_keys = 0
}

/* Reduces the state count: after the last campaign, most vote flags are never read again. */
inline clear_unusable_votes() {
    events = 0;
    for (i : 0 .. MACHINE_COUNT - 1) {
        events = events | ((memories[i].role == CANDIDATE) << disks[i].term)
    }
    for (i : 0 .. MACHINE_COUNT - 1) {
        memories[i].may_vote =
            memories[i].may_vote && (campaign_count < MAX_CAMPAIGNS || HAS(events, disks[i].term))
    }
}

inline record_response(m, peer) {
    memories[m].responders = memories[m].responders | BIT(KEY(peer));
    memories[m].active_responders =
        memories[m].active_responders | (memories[peer].is_active << KEY(peer))
}

inline merge_crash_vector(m, sender) {
    events = disks[sender].crash_vector & ~disks[m].crash_vector;
    for (i : 0 .. restart_count - 1) {
        if
#ifdef NO_CRASH_VECTORS
        :: HAS(events, i) && restart_keys[i] == KEY(sender) ->
#else
        :: HAS(events, i) ->
#endif
            other = ~BIT(restart_keys[i]);
            disks[m].crash_vector = disks[m].crash_vector | BIT(i);
            memories[m].acknowledgers = memories[m].acknowledgers & other;
            if :: memories[m].role == LEADER -> other = BIT(KEY(m)) :: else fi;  /* A new round. */
            memories[m].responders = memories[m].responders & other;
            memories[m].active_responders = memories[m].active_responders & other
        :: else
        fi
    }
}

inline append_entry(m) {
    entry_terms[entry_count] = disks[m].term;
    disks[m].log = disks[m].log | BIT(entry_count);
    entry_count++;
    memories[m].acknowledgers = BIT(KEY(m))
}

inline finish_recovery(m) {
    memories[m].is_active = 1; lost_machines = lost_machines & ~BIT(m)
}

inline check_reported_log(generation_index, log_value) {
    other = generations[generations[generation_index].lineage].reported_log;
    is_valid = IS_PREFIX(other, log_value) || IS_PREFIX(log_value, other);
    if :: !is_valid -> printf("LOSS: log %d conflicts with reported log %d\n", log_value, other)
    :: else fi;
    assert(is_valid);
    generations[generations[generation_index].lineage].reported_log = other | log_value
}

inline start_campaign(m, adopts_highest_term) {
    for (i : 0 .. MACHINE_COUNT - 1) {
        if
        :: adopts_highest_term && ARE_PEERS(m, i) && disks[i].term > disks[m].term ->
            disks[m].term = disks[i].term
        :: else
        fi
    }
    /* The pre-vote, which only a candidate with a lost disk needs for safety: it learns the terms
     * of a quorum, so it cannot win a forgotten term again. */
    count = 0;
    for (i : 0 .. MACHINE_COUNT - 1) {
        count = count + (ARE_PEERS(m, i) && disks[i].term <= disks[m].term)
    }
    if
    :: !HAS(lost_machines, m) || count > VOTER_COUNT(m) - MAJORITY(m) ->
        campaign_count++; disks[m].term++; reset_role(m);
        memories[m].role = CANDIDATE; memories[m].may_vote = 0; record_response(m, m);
        clear_unusable_votes();
        printf("machine %d campaigns in term %d\n", m, disks[m].term)
    :: else
    fi
}

inline request_vote(m, peer, delivers_reply) {
    compute_position(disks[m].log, own_position);
    compute_position(disks[peer].log, position);
    if
    :: own_position >= position ->
        reset_role(peer); disks[peer].term = disks[m].term; memories[peer].may_vote = 0;
        merge_crash_vector(peer, m);
        if :: delivers_reply -> merge_crash_vector(m, peer); record_response(m, peer) :: else fi;
        clear_unusable_votes();
        printf("machine %d votes for machine %d\n", peer, m)
    :: else
    fi
}

inline win_election(m) {
#ifdef CHECKS_UNIQUE_LEADER
    assert(!HAS(GENERATION(m).elected_terms, disks[m].term));
    GENERATION(m).elected_terms = GENERATION(m).elected_terms | BIT(disks[m].term);
#endif
    reset_role(m); finish_recovery(m); memories[m].role = LEADER; record_response(m, m);
    append_entry(m);
    clear_unusable_votes();
    printf("machine %d leads generation %d with log %d\n", m, disks[m].generation, disks[m].log)
}

inline send_append(m, peer, copies_log, delivers_reply) {
    if :: disks[peer].term < disks[m].term -> memories[peer].may_vote = 1 :: else fi;
    reset_role(peer); disks[peer].term = disks[m].term; merge_crash_vector(peer, m);
    if
    :: copies_log && !IS_PREFIX(disks[m].log, disks[peer].log) -> disks[peer].log = disks[m].log
    :: else
    fi;
    if
#ifdef NO_LEADER_CONFIRMATION
    :: copies_log -> finish_recovery(peer)
#else
    :: copies_log && !HAS_NEW_EVENTS(m, peer) && HAS_QUORUM(m) -> finish_recovery(peer)
#endif
    :: else
    fi;
    if
    :: delivers_reply ->
        merge_crash_vector(m, peer);
        /* No recovery can use a round of generation 0 that precedes all restarts. */
        if :: disks[m].crash_vector || disks[m].generation -> record_response(m, peer) :: else fi;
        memories[m].acknowledgers =
            memories[m].acknowledgers | ((copies_log && memories[peer].is_active) << KEY(peer))
    :: else
    fi;
    clear_unusable_votes();
    printf("machine %d follows machine %d: log %d, is_active %d\n",
           peer, m, disks[peer].log, memories[peer].is_active)
}

/* Catch-up without a leader. The implementation has no such step, and so fewer behaviors. */
inline fetch_log(m, peer) {
    compute_position(disks[m].log, own_position);
    compute_position(disks[peer].log, position);
    if
#ifdef FETCHES_LONGER_LOG
    :: position % 16 > own_position % 16 ->
#else
    :: position > own_position ->
#endif
        reset_role(m); disks[m].log = disks[peer].log; merge_crash_vector(m, peer);
        if
        :: disks[m].term < disks[peer].term ->
            disks[m].term = disks[peer].term; memories[m].may_vote = 1
        :: else
        fi;
        clear_unusable_votes();
        printf("machine %d fetches log %d from machine %d\n", m, disks[m].log, peer)
    :: else
    fi
}

inline propose_version(m) {
    find_successor(m);
#ifdef APPENDS_AFTER_RECORD
    successor = 0;
#endif
    if
    :: !successor ->
        proposal_count++; append_entry(m); printf("machine %d appends: log %d\n", m, disks[m].log)
    :: else
    fi
}

inline commit_log(m) {
    find_successor(m);
    log_bits = disks[m].log;
#ifndef APPENDS_AFTER_RECORD
    /* Only the empty entries of later leaders follow the record. They are never applied. */
    if :: successor -> log_bits = generations[successor].base_log :: else fi;
#endif
    is_valid = true;
#ifdef WAITS_FOR_ARCHIVE
    is_valid = IS_PREFIX(archive_log, log_bits) || IS_PREFIX(log_bits, archive_log);
    if :: is_valid -> archive_log = archive_log | log_bits :: else fi;
    /* A refusal of the newest generation is a loss too, so that one is always checked. */
    is_valid = is_valid || disks[m].generation == generation_count - 1;
#endif
    if
    :: is_valid ->
        printf("machine %d reports log %d in generation %d\n", m, log_bits, disks[m].generation);
        check_reported_log(disks[m].generation, log_bits);
        if :: successor -> generations[successor].is_effective = 1 :: else fi
#ifdef CHECKS_COVERAGE
        ; assert(disks[m].generation != GENERATION_COUNT - 1 || lost_machines ||
                 rollback_count < MAX_ROLLBACKS || campaign_count < MAX_CAMPAIGNS)
#endif
    :: else
    fi
}

/* Voters in `kept_machines` keep their IDs of generation `parent_index`. The others draw one. */
inline sign_generation(machine_set, kept_machines, parent_index) {
    successor = generation_count; generation_count++;
    generations[successor].machines = machine_set; generations[successor].parent = parent_index;
    for (i : 0 .. MACHINE_COUNT - 1) {
        if
        :: HAS(machine_set & kept_machines, i) -> other = VOTER_ID(parent_index, i)
        :: HAS(machine_set & ~kept_machines, i) ->
            if :: !disks[i].voter_id -> disks[i].voter_id = generation_count :: else fi;
            other = disks[i].voter_id
        :: else -> other = 0
        fi;
        generations[successor].voter_ids =
            generations[successor].voter_ids | (other << (2 * KEY(i)))
    }
}

inline require_sealed(machine_set) {
    is_valid = true;
    for (i : 0 .. MACHINE_COUNT - 1) {
        is_valid = is_valid && (!HAS(machine_set, i) || disks[i].is_sealed)
    }
}

inline propose_generation(m, target) {
    find_successor(m);
    require_sealed(target & ~GENERATION(m).machines);
    if
    :: is_valid && !successor && target != GENERATION(m).machines ->
        planned_count++; append_entry(m);
        sign_generation(target, GENERATION(m).machines, disks[m].generation);
        generations[successor].base_log = disks[m].log; generations[successor].is_planned = 1;
        generations[successor].lineage = GENERATION(m).lineage;
        generations[successor].planned_ancestors =
            GENERATION(m).planned_ancestors | BIT(disks[m].generation);
#ifdef ENTERS_BEFORE_COMMIT
        generations[successor].is_effective = 1;
#endif
        printf("machine %d proposes generation %d of machine set %d\n", m, successor, target)
    :: else
    fi
}

/* The log of m becomes the base. It must be the newest of its generation in `target`. */
inline force_generation(m, target) {
    require_sealed(target);
    compute_position(disks[m].log, own_position);
    count = 0;
    for (other : 0 .. MACHINE_COUNT - 1) {
        if
        :: HAS(target, other) && disks[other].generation == disks[m].generation ->
            count = count + memories[other].was_sealed_intact;
#ifndef SELECTS_ANY_LOG
            compute_position(disks[other].log, position);
            is_valid = is_valid && position <= own_position
#endif
        :: else
        fi
    }
    if
    :: is_valid ->
        /* No promise applies if the parent may already have a successor. */
        find_successor(m);
        for (i : 1 .. generation_count - 1) {
            if
            :: generations[i].parent == disks[m].generation &&
               (i == successor || !generations[i].is_planned) -> count = 0
            :: else
            fi
        }
        forced_count++; sign_generation(target, 0, disks[m].generation);
        log_bits = disks[m].log;
#if defined(WAITS_FOR_ARCHIVE)
        if :: !IS_PREFIX(archive_log, log_bits) -> log_bits = archive_log :: else fi;
#endif
        compute_position(log_bits, position);
        entry_terms[entry_count] = position / 16;
        log_bits = log_bits | BIT(entry_count); entry_count++;
#if defined(WAITS_FOR_ARCHIVE) && !defined(NO_ARCHIVED_RECORD)
        archive_log = log_bits;
#endif
        generations[successor].base_log = log_bits; generations[successor].is_effective = 1;
#if defined(WAITS_FOR_ARCHIVE) || defined(REQUIRES_ONE_LINEAGE)
        generations[successor].lineage = 0;
#else
        generations[successor].lineage =
            (count >= MAJORITY(m) -> GENERATION(m).lineage : successor);
#endif
        printf("forced generation %d of machine set %d: log %d, lineage %d\n",
               successor, target, log_bits, generations[successor].lineage)
    :: else
    fi
}

inline enter_generation(m, g) {
#ifdef NO_VOTER_IDS
    /* The most favourable case: another machine with this key stops, and its replies are void. */
    for (i : 0 .. MACHINE_COUNT - 1) {
        if
        :: disks[i].generation == g && KEY(i) == KEY(m) ->
            disks[i].is_sealed = 1;
            for (other : 0 .. MACHINE_COUNT - 1) { reset_role(other) }
        :: else
        fi
    }
#endif
    reset_role(m); disks[m].generation = g; disks[m].is_sealed = 0;
    disks[m].log = generations[g].base_log;
    compute_position(disks[m].log, position); disks[m].term = position / 16;
    memories[m].may_vote = 0; memories[m].was_sealed_intact = 0;
#if defined(ENTERS_AS_ACTIVE)
    memories[m].is_active = 1;
#elif !defined(KEEPS_TRUST)
    memories[m].is_active = 0;
#endif
    printf("machine %d enters generation %d\n", m, g)
}

inline seal_directory(m) {
    reset_role(m); disks[m].is_sealed = 1; disks[m].voter_id = 0; memories[m].may_vote = 0;
#ifndef NO_SEAL
    memories[m].is_active = 0; disks[m].term = 0;  /* Neither is read again. */
#endif
    memories[m].was_sealed_intact = !HAS(lost_machines, m);
    printf("machine %d is sealed with log %d\n", m, disks[m].log)
}

inline copy_disk(source, destination) {
    destination.log = source.log; destination.generation = source.generation;
    destination.voter_id = source.voter_id; destination.term = source.term;
    destination.crash_vector = source.crash_vector; destination.is_sealed = source.is_sealed
}

inline restart_process(m) {
    reset_role(m); memories[m].is_active = 0; memories[m].may_vote = 0;
    restart_keys[restart_count] = KEY(m); restart_count++;
#ifdef RUNS_CLONE
    lost_machines = lost_machines | BIT(m);
#endif
    for (i : 0 .. restart_count - 1) {
        disks[m].crash_vector = disks[m].crash_vector | ((restart_keys[i] == KEY(m)) << i)
    }
    for (i : 0 .. MACHINE_COUNT - 1) {
        memories[i].restarted_keys =
            memories[i].restarted_keys | ((memories[i].role == CANDIDATE) << KEY(m))
    }
    printf("machine %d restarts in generation %d with log %d\n",
           m, disks[m].generation, disks[m].log)
}

inline roll_back_disk(m) {
    copy_disk(backup, disks[m]); rollback_count++;
    lost_machines = lost_machines | BIT(m); memories[m].was_sealed_intact = 0;
    backup_machine = NO_MACHINE; backup.log = 0; backup.generation = 0; backup.voter_id = 0;
    backup.term = 0; backup.crash_vector = 0; backup.is_sealed = 0;
    printf("machine %d is rolled back\n", m);
#ifdef RESUMES_MEMORY
    reset_role(m)
#else
    restart_process(m)
#endif
}

#ifdef ALLOWS_TWO_LOSSES
#define IS_WITHIN_BUDGET(m) true
#else
#define IS_WITHIN_BUDGET(m) IS_PREFIX(lost_machines, BIT(m))
#endif
#define MAY_VOTE(m, p) (memories[m].role == CANDIDATE && ARE_PEERS(m, p) && \
    !HAS(memories[m].restarted_keys, KEY(p)) && \
    disks[p].term < disks[m].term + memories[p].may_vote)
#define MAY_FOLLOW(m, p) \
    (memories[m].role == LEADER && ARE_PEERS(m, p) && disks[p].term <= disks[m].term)

/* A lost reply enables no further step unless it has restart events that the requester lacks. */
#define PEER_STEPS(m, p) \
    :: d_step { MAY_VOTE(m, p) -> request_vote(m, p, true) } \
    :: d_step { MAY_VOTE(m, p) && HAS_NEW_EVENTS(m, p) -> request_vote(m, p, false) } \
    :: d_step { MAY_FOLLOW(m, p) -> send_append(m, p, true, true) } \
    :: d_step { MAY_FOLLOW(m, p) && HAS_NEW_EVENTS(m, p) -> send_append(m, p, true, false) } \
    :: d_step { MAY_FOLLOW(m, p) && (restart_count || disks[m].generation) -> \
                send_append(m, p, false, true) } \
    :: d_step { FETCHES_LOGS && memories[m].role != LEADER && ARE_PEERS(m, p) && \
                disks[m].log != disks[p].log -> fetch_log(m, p) }

#define PLANNED_STEP(m, target) \
    :: d_step { target && planned_count < MAX_PLANNED && memories[m].role == LEADER -> \
                propose_generation(m, target) }
#define FORCED_STEP(m, target) \
    :: d_step { HAS(target, m) && forced_count < MAX_FORCED && disks[m].is_sealed && \
                disks[m].generation != NO_GENERATION -> force_generation(m, target) }
#define ENTRY_STEP(m, g) \
    :: d_step { generations[g].is_effective && IS_NAMED(g, m) -> enter_generation(m, g) }

proctype Machine(byte self) {
    do
    PEER_STEPS(self, 0)
    PEER_STEPS(self, 1)
#if MACHINE_COUNT > 2
    PEER_STEPS(self, 2)
#endif
#if MACHINE_COUNT > 3
    PEER_STEPS(self, 3)
#endif
#if MACHINE_COUNT > 4
    PEER_STEPS(self, 4)
#endif
#if MACHINE_COUNT > 5
    PEER_STEPS(self, 5)
#endif
#if GENERATION_COUNT > 1
    PLANNED_STEP(self, FIRST_PLANNED_SET)
    PLANNED_STEP(self, SECOND_PLANNED_SET)
    FORCED_STEP(self, FIRST_FORCED_SET)
    FORCED_STEP(self, SECOND_FORCED_SET)
    ENTRY_STEP(self, 1)
#endif
#if GENERATION_COUNT > 2
    ENTRY_STEP(self, 2)
#endif
    :: d_step { HAS(CANDIDATE_SET, self) && IS_VOTER(self) && campaign_count < MAX_CAMPAIGNS ->
                start_campaign(self, false) }
    :: d_step { HAS(CANDIDATE_SET, self) && IS_VOTER(self) && campaign_count < MAX_CAMPAIGNS ->
                start_campaign(self, true) }
    :: d_step { memories[self].role == CANDIDATE && HAS_QUORUM(self) -> win_election(self) }
    :: d_step { memories[self].role == LEADER && proposal_count < MAX_PROPOSALS ->
                propose_version(self) }
    :: d_step { memories[self].role == LEADER &&
                COUNT_BITS(memories[self].acknowledgers) >= MAJORITY(self) -> commit_log(self) }
    :: d_step { HAS(FAULTY_SET, self) && IS_VOTER(self) &&
                restart_count - rollback_count < MAX_RESTARTS - MAX_ROLLBACKS ->
                restart_process(self) }
    :: d_step { HAS(FAULTY_SET, self) && backup_machine == NO_MACHINE &&
                rollback_count < MAX_ROLLBACKS ->
                backup_machine = self; copy_disk(disks[self], backup);
                printf("the disk of machine %d is copied\n", self) }
    :: d_step { backup_machine == self && IS_WITHIN_BUDGET(self) -> roll_back_disk(self) }
    /* The log directory is deleted. The generation and the voter ID are stored outside it. */
    :: d_step { HAS(FAULTY_SET, self) && IS_VOTER(self) && backup_machine == NO_MACHINE &&
                rollback_count < MAX_ROLLBACKS && IS_WITHIN_BUDGET(self) ->
                backup.generation = disks[self].generation; backup.voter_id = disks[self].voter_id;
                roll_back_disk(self) }
    :: d_step { HAS(FIRST_FORCED_SET | SECOND_FORCED_SET, self) && !disks[self].is_sealed &&
                forced_count < MAX_FORCED -> seal_directory(self) }
#ifdef RUNS_CLONE
    /* An unsealed copy of a voter's disk starts while that voter still runs. */
    :: d_step { disks[self].generation == NO_GENERATION && restart_count < MAX_RESTARTS ->
                copy_disk(disks[KEY(self)], disks[self]); restart_process(self) }
#endif
    /* A backup of the old machine with this key is installed and sealed. It can be used later. */
    :: d_step { HAS(RESTORED_SET, self) && disks[self].generation == NO_GENERATION &&
                !disks[self].voter_id && forced_count < MAX_FORCED ->
                disks[self].log = disks[KEY(self)].log;
                disks[self].generation = disks[KEY(self)].generation;
                printf("machine %d gets a backup with log %d\n", self, disks[self].log) }
    od
}

/* Machine 0 leads term 1 of generation 0, and all its voters have recovered. */
init {
    byte machine;
    atomic {
        generation_count = 1; generations[0].machines = BIT(INITIAL_VOTER_COUNT) - 1;
        generations[0].elected_terms = BIT(1);
        for (machine : 0 .. MACHINE_COUNT - 1) {
            if
            :: machine < INITIAL_VOTER_COUNT ->
                disks[machine].voter_id = 1; disks[machine].term = 1;
                memories[machine].is_active = 1;
                generations[0].voter_ids = generations[0].voter_ids | BIT(2 * machine)
            :: else -> disks[machine].generation = NO_GENERATION; disks[machine].is_sealed = 1
            fi;
            run Machine(machine)
        }
        memories[0].role = LEADER; record_response(0, 0); memories[0].acknowledgers = 1
    }
}
