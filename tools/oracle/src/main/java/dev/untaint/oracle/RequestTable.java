package dev.untaint.oracle;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Numbers requests almost densely. A member keeps its member index, and the other requests follow the members.
 * Thread-safe, except that {@link #getIndexLimit} needs all registrations to have finished.
 */
final class RequestTable {
    static final int NONE = -1;

    private static final int STRIPE_BITS = 6;
    private static final int STRIPE_COUNT = 1 << STRIPE_BITS;

    /** The requests outside the closures whose ids hash to one lock. */
    private static final class Stripe {
        final Long2IntOpenHashMap rowsById = new Long2IntOpenHashMap();
        final Column requestIds = new Column();
    }

    private final Members members;
    private final Stripe[] stripes = new Stripe[STRIPE_COUNT];

    /** Stands for all survivors whose ids are not needed. It takes no lock. */
    private final int anonymousSurvivor;

    RequestTable(Members members) {
        this.members = members;
        Arrays.setAll(stripes, _ -> new Stripe());
        anonymousSurvivor = findSurvivor(RequestIds.NONE, true);
    }

    /** Returns the index of a request that is not a member, which is new if the request is. */
    int registerSurvivor(long requestId) {
        return requestId == RequestIds.NONE ? anonymousSurvivor : findSurvivor(requestId, true);
    }

    /** Returns the index of a member or of a registered request, or else {@link #NONE}. */
    int find(long requestId) {
        int member = members.find(requestId);
        return member != Members.NONE ? member : findSurvivor(requestId, false);
    }

    private int findSurvivor(long requestId, boolean registers) {
        int stripeIndex = (int) (HashCommon.murmurHash3(requestId) >>> (Long.SIZE - STRIPE_BITS));
        Stripe stripe = stripes[stripeIndex];
        synchronized (stripe) {
            int row = stripe.rowsById.getOrDefault(requestId, NONE);
            if (row == NONE && registers) {
                row = stripe.requestIds.size();
                stripe.rowsById.put(requestId, row);
                stripe.requestIds.add(requestId);
            }
            return row == NONE ? NONE : Math.toIntExact(members.getCount() + (long) row * STRIPE_COUNT + stripeIndex);
        }
    }

    /** Returns the member index of a request, or {@link Members#NONE}. */
    int getMember(int request) {
        return request < members.getCount() ? request : Members.NONE;
    }

    long getRequestId(int request) {
        int survivor = request - members.getCount();
        if (survivor < 0) {
            return members.getRequestId(request);
        }
        Stripe stripe = stripes[survivor % STRIPE_COUNT];
        synchronized (stripe) {
            return stripe.requestIds.get(survivor / STRIPE_COUNT);
        }
    }

    /** Returns a number above every index. */
    int getIndexLimit() {
        int rowCount = Arrays.stream(stripes)
                .mapToInt(stripe -> stripe.requestIds.size())
                .max()
                .orElseThrow();
        return Math.addExact(members.getCount(), rowCount * STRIPE_COUNT);
    }
}
