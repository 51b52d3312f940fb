package dev.untaint.benchmarks.workload;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.SerialInterpreter.Call;
import dev.untaint.benchmarks.workload.SerialInterpreter.Trace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Finds the taint closure of a profile's history by running it twice: as it happened, and without the closure so far.
 * A request that observes different values in the two runs is a member.
 */
final class IncidentModel {
    final Map<String, Integer> memberCountsByHandler = new TreeMap<>();
    int commandCount;
    int forgedCount;
    int memberCount;
    long memberStepCount;

    private final SerialInterpreter actual;
    private final SerialInterpreter clean;

    IncidentModel(Profile profile) {
        actual = new SerialInterpreter(profile.cluster().services());
        clean = new SerialInterpreter(profile.cluster().services());
        var workload = new Workload(profile);
        for (Phase phase : List.of(Phase.SETUP, Phase.HISTORY)) {
            LongStream.range(0, workload.countRequests(phase))
                    .mapToObj(workload.createSource(phase))
                    .forEach(request -> {
                        boolean isForged = request.user().equals(Workload.ATTACKER);
                        forgedCount += isForged ? 1 : 0;
                        runCommand(actual.createRootCall(request), isForged);
                    });
        }
    }

    private void runCommand(Call call, boolean isKnownMember) {
        commandCount++;
        Trace trace = actual.run(call);
        boolean isMember = isKnownMember;
        if (!isMember) {
            Trace cleanTrace = clean.run(call);
            isMember = !cleanTrace.observations.equals(trace.observations);
            if (isMember) {
                clean.rollBack(cleanTrace);
            }
        }
        if (isMember) {
            memberCount++;
            memberStepCount += trace.countSteps();
            memberCountsByHandler.merge(call.handler(), 1, Integer::sum);
        }
        for (Call child : trace.children) {
            runCommand(child, isMember);
        }
    }
}
