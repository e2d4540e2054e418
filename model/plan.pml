/*
 * The steps by which found and salvage put one plan on every node. It mirrors
 * internal/core/generation/command.go and internal/core/node/obey.go.
 *
 * RUNS commands overlap in any way, and each may die after any step. Nodes restart and are emptied at
 * any time. A repair that empties a log leaves the copy of the parent's plan beside it: see node.RecallPlan. A run's number stands for its plan, and for the generation that the plan makes.
 *
 * Node 0 is a full replica, and the last is the witness. Each may take one more entry of the parent's
 * whenever it is free to, so the log ends at 0 or 1.
 */

#include "sites.pml"

#ifndef RUNS
#define RUNS 2
#endif
#ifndef EMPTYING /* The set of nodes that may be emptied. */
#define EMPTYING EVERYONE
#endif

#define PARENT 0

typedef Node {
	unsigned generation : 2; /* On disk, with saved and length. */
	unsigned saved : 2;
	unsigned length : 1;
	unsigned staleCopy : 1;
	unsigned stoppedBy : 2   /* In memory. */
};
Node node[VOTERS];
byte ending[RUNS + 1]; /* Where each plan ends the log. */

/* Known to the checker alone. */
byte entered[RUNS + 1]; /* The nodes that have entered each generation, on any disk. */
byte saving[RUNS + 1];  /* Those that saved each plan last, and have not been emptied since. */
bit emptied;            /* Node 0 has been. */

hidden byte one_generation, a_saved_plan_is_kept, nothing_is_cut_unseen, no_signer_has_forgotten, a_full_replica_has_the_end;

#define IN_FORCE (node[0].generation | node[1].generation | node[2].generation)

/* ---- The nodes ---- */

/* Until it has saved a plan, a restart frees a node. So does the operator's refusal, which is the same. */
#ifdef NO_STAYING_STOPPED
#define FREE(n) (node[n].stoppedBy == 0)
#else
#define FREE(n) (node[n].stoppedBy == 0 && node[n].saved == 0)
#endif

inline takeEntry(n) {
	FREE(n) && node[n].generation == PARENT && node[n].length == 0 ->
	printf("node %d takes an entry\n", n);
	node[n].length = 1
}

inline restart(n) {
	node[n].stoppedBy != 0 ->
	printf("node %d restarts\n", n);
#ifdef NO_PASSING_OVER /* It takes its state for one from before the copy, and goes back to that. */
	node[n].saved = (node[n].staleCopy -> 0 : node[n].saved);
#endif
	node[n].stoppedBy = 0
}

inline forgetPlans(n) {
	saving[1] = saving[1] & ~ONE(n); saving[2] = saving[2] & ~ONE(n); saving[RUNS] = saving[RUNS] & ~ONE(n)
}

inline wipe(n) {
	HAS(EMPTYING, n) ->
	printf("node %d is emptied\n", n);
	node[n].generation = PARENT; node[n].saved = 0; node[n].length = 0; node[n].stoppedBy = 0;
#ifdef REPAIRS
	node[n].staleCopy = 1;
	forgetPlans(n);
#endif
	emptied = emptied || n == 0
}

/* An empty disk takes the generation of an owner. It is no signer. */
inline hearOwner(n) {
	FREE(n) && node[n].generation == PARENT && node[n].length == 0 && IN_FORCE != PARENT ->
	printf("node %d hears an owner\n", n);
	node[n].generation = IN_FORCE;
	entered[IN_FORCE] = entered[IN_FORCE] | ONE(n)
}

/* ---- The command ---- */

#if defined(NO_FENCE)
#define OBEYS(n) (node[n].stoppedBy != 0)
#elif defined(NO_SAME_BOOT)
#define OBEYS(n) (node[n].stoppedBy == thisRun || node[n].stoppedBy == 0)
#else
#define OBEYS(n) (node[n].stoppedBy == thisRun)
#endif

inline stop(n) {
	printf("run %d stops node %d\n", thisRun, n);
	node[n].stoppedBy = thisRun;
	ending[thisRun] = ending[thisRun] | node[n].length;
#ifndef NO_FINISHING
	plan = (node[n].generation != PARENT -> node[n].generation : plan)
#endif
}

inline save(n) {
	OBEYS(n) ->
	printf("run %d saves plan %d on node %d\n", thisRun, plan, n);
#ifdef REPAIRS
	forgetPlans(n);
	saving[plan] = saving[plan] | (node[n].generation == PARENT -> ONE(n) : 0);
#endif
	node[n].saved = (node[n].generation == PARENT -> plan : 0)
}

inline copyTail() {
	OBEYS(0) ->
	printf("run %d copies the tail to node 0\n", thisRun);
	node[0].length = node[0].length | ending[plan]
}

/* A node that lacks the plan has been emptied since it saved it, and may have voted in between. */
inline apply(n) {
	OBEYS(n) ->
	if
	:: node[n].saved == plan ->
		printf("run %d has node %d apply plan %d\n", thisRun, n, plan);
		check(one_generation, IN_FORCE == PARENT || IN_FORCE == plan);
		check(nothing_is_cut_unseen, node[n].length <= ending[plan]);
		check(no_signer_has_forgotten, !HAS(entered[plan], n));
		check(a_full_replica_has_the_end, emptied || node[0].length >= ending[plan]);
		node[n].generation = plan; node[n].saved = 0; node[n].stoppedBy = 0;
		entered[plan] = entered[plan] | ONE(n)
	:: else ->
		check(a_saved_plan_is_kept, node[n].generation == plan || !HAS(saving[plan], n))
	fi
}

#define step(action) atomic { action }

/* A later run finishes a plan that any node has applied, and never saves it again. */
#ifdef NO_SAVING_ONCE
#define SAVES true
#else
#define SAVES (plan == thisRun)
#endif

/* Every second run goes through the nodes backwards. */
#define NTH (n + me % 2 * (VOTERS - 1 - 2 * n))

/* Each label marks where a run that is no longer obeyed ends. */
active [RUNS] proctype command() {
	byte n, thisRun = me + 1, plan = me + 1;
	for (n : 0 .. VOTERS - 1) { step(stop(NTH)) }
	if
	:: SAVES ->
		for (n : 0 .. VOTERS - 1) {
end_saving:		step(save(NTH));
#ifdef NO_SAVING_FIRST
end_copying_early:	step(copyTail());
end_applying_early:	step(apply(NTH))
#endif
		}
#ifndef NO_COPYING_FIRST
end_copying:	step(copyTail());
#endif
		skip
	:: else
	fi;
	for (n : 0 .. VOTERS - 1) {
end_applying:	step(apply(NTH))
	}
}

active proctype faults() {
end:
	do
	of_three(takeEntry)
	of_three(restart)
	of_three(wipe)
	of_three(hearOwner)
	od
}
