package dev.untaint.model.step;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Suspension;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.List;

/** The hashes that step records hold, or that they imply. They are part of the stored format, and not cryptographic. */
public final class Digests {
    private Digests() {}

    /** Returns the seed of a call whose record has none. */
    public static long deriveSeed(long requestId, String callPath) {
        return ByteSlice.computeHash(HashCommon.murmurHash3(requestId), callPath);
    }

    /** Returns the {@link Suspension#digest} of a step that ends with {@code result}, or 0 if its call ends. */
    public static int digestResult(StepResult result) {
        return switch (result) {
            case StepResult.Call(List<CallTarget> targets) -> {
                long hash = 1;
                for (CallTarget target : targets) {
                    hash = hashTarget(
                            ByteSlice.computeHash(hash, target.service()),
                            target.key(),
                            target.handler(),
                            target.input());
                }
                yield (int) hash;
            }
            case StepResult.Sleep(long millis) -> (int) HashCommon.murmurHash3(~millis);
            case StepResult.Await(var _, var _, ExternalRequest request) ->
                request == null ? 2 : (int) hashTarget(2, "", request.service(), request.body());
            case StepResult.Return _, StepResult.Fail _, StepResult.Defer _, StepResult.AwaitConfirmations _ -> 0;
        };
    }

    /**
     * Returns whether a step that runs again ends with the suspension that has {@code recordedDigest}. The record of a
     * resumable call has the digest without {@link DefaultMembers}, except in earlier releases.
     */
    public static boolean matchesResult(StepResult result, int recordedDigest) {
        return !(result instanceof StepResult.Return)
                && (digestResult(result) == recordedDigest
                        || digestResult(DefaultMembers.removeFrom(result)) == recordedDigest
                        || digestResult(DefaultMembers.mapInputs(result, DefaultMembers::removeAndSortSets))
                                == recordedDigest);
    }

    /** Returns the {@link CallOwner.Caller#targetDigest} of a call. */
    public static int digestTarget(String key, String handler, byte[] input) {
        return (int) hashTarget(0, key, handler, input);
    }

    /** Returns a hash of {@code names} that does not depend on their order. */
    public static long digestNames(long seed, Collection<String> names) {
        return names.stream()
                        .mapToLong(name -> ByteSlice.computeHash(seed, name))
                        .sum()
                + seed;
    }

    private static long hashTarget(long seed, String key, String handler, byte[] input) {
        return ByteSlice.computeHash(ByteSlice.computeHash(ByteSlice.computeHash(seed, key), handler), input);
    }
}
