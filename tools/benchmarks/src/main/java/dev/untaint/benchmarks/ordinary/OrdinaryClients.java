package dev.untaint.benchmarks.ordinary;

import dev.untaint.api.CommandRef;
import dev.untaint.benchmarks.profile.OrdinaryProfile;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.CallResponse;
import dev.untaint.client.ServiceClient;
import dev.untaint.examples.ordinary.Accounts;
import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.Listings;
import dev.untaint.examples.ordinary.Sellers;
import it.unimi.dsi.fastutil.HashCommon;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The buyers, sellers, nightly job and attacker. Each command is repeated until it has a result. Thread-safe. */
final class OrdinaryClients {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final long INITIAL_STOCK = 1_000_000_000;

    private final OrdinaryProfile profile;
    private final ServiceClient services;
    private final ClientRecords records;

    OrdinaryClients(OrdinaryProfile profile, ServiceClient services, ClientRecords records) {
        this.profile = profile;
        this.services = services;
        this.records = records;
    }

    void openShop(long index) throws InterruptedException {
        SplittableRandom random = createRandom(-1 - index);
        String seller = "s" + index;
        long percent = random.nextLong(80, 92);
        records.payoutPercents.put(seller, percent);
        runCommand(seller, Sellers.SET_PAYOUT_PERCENT, seller, percent, "setup");
        for (int offset = 0; offset < profile.listingsPerSeller(); offset++) {
            String id = "l" + (index * profile.listingsPerSeller() + offset);
            var listing = new Listings.Listing(seller, random.nextLong(1_000, 20_000), INITIAL_STOCK);
            records.listings.put(id, listing);
            runCommand(seller, Listings.SAVE_LISTING, id, listing, "setup");
        }
    }

    /** Places order {@code index}, after any forged request, address change and nightly payout that is due with it. */
    void runSession(long index) throws InterruptedException {
        SplittableRandom random = createRandom(index);
        String id = "p" + index;
        long forgeryInterval = profile.historyOrders() / 2 / profile.forgedRequests();
        if (index % forgeryInterval == 0 && index / forgeryInterval < profile.forgedRequests()) {
            forgeRequest(random, id);
        }
        if (random.nextDouble() < profile.addressChangeShare()) {
            String seller = drawSeller(random);
            runCommand(seller, Sellers.SET_ADDRESS, seller, index + " Market Street", id);
        }
        if ((index + 1) % profile.ordersPerNight() == 0) {
            runPayouts("night" + index / profile.ordersPerNight());
        }
        placeOrder(random, id);
    }

    void runPayouts(String night) throws InterruptedException {
        runCommand(
                "scheduler",
                Accounts.RUN_PAYOUTS,
                night,
                new Accounts.PayoutRun(List.copyOf(records.payoutPercents.keySet())),
                night);
    }

    private void placeOrder(SplittableRandom random, String id) throws InterruptedException {
        String buyer = "b" + random.nextInt(profile.buyers());
        var purchase = new Buyers.Purchase(id, drawListing(random), random.nextLong(1, 4));
        JsonNode number = runCommand(buyer, Buyers.PLACE_ORDER, buyer, purchase, id);
        if (number == null) {
            return;
        }
        records.addOrder(number.longValue(), buyer, purchase);
        if (random.nextDouble() < profile.duplicateShare()) {
            // Under another header, so that the application's own idempotency key must detect it.
            JsonNode repeated = runCommand(buyer, Buyers.PLACE_ORDER, buyer, purchase, id + "-duplicate");
            if (repeated != null && !repeated.equals(number)) {
                records.failures.add("the duplicate of order " + number + " got the number " + repeated);
            }
        }
    }

    private void forgeRequest(SplittableRandom random, String id) throws InterruptedException {
        switch (random.nextInt(3)) {
            case 0 ->
                runCommand(
                        Workload.ATTACKER,
                        Sellers.SET_PAYOUT_PERCENT,
                        drawSeller(random),
                        random.nextLong(97, 100),
                        id);
            case 1 ->
                runCommand(
                        Workload.ATTACKER, Listings.SET_PRICE, drawListing(random), random.nextLong(100, 40_000), id);
            default ->
                runCommand(
                        Workload.ATTACKER,
                        Accounts.GRANT_BONUS,
                        drawSeller(random),
                        random.nextLong(10_000, 500_000),
                        id);
        }
    }

    /** Returns the output, or null after recording a failure. */
    private <I> @Nullable JsonNode runCommand(
            String principal, CommandRef<I, ?> handler, String key, I input, String idempotencyKey)
            throws InterruptedException {
        String body = JsonMapper.shared().writeValueAsString(input);
        CallResponse response;
        int runCount = 0;
        do {
            // If the cutover has aborted the command, it runs anew. If it had ended before its removal, it fails again.
            response = services.callIdempotently(
                    principal, handler.service(), key, handler.name(), body, idempotencyKey, RETRY_TIMEOUT);
        } while (response.status() == HttpURLConnection.HTTP_CONFLICT && ++runCount < 2);
        if (response.status() != HttpURLConnection.HTTP_OK) {
            records.failures.add(
                    "%s %s of %s got %s".formatted(handler.name(), response.getRequestId(), key, response.body()));
            return null;
        }
        return response.body();
    }

    private SplittableRandom createRandom(long index) {
        return new SplittableRandom(HashCommon.murmurHash3(HashCommon.murmurHash3(profile.seed()) + index));
    }

    private String drawSeller(SplittableRandom random) {
        return "s" + random.nextInt(profile.sellers());
    }

    private String drawListing(SplittableRandom random) {
        return "l" + random.nextInt(profile.sellers() * profile.listingsPerSeller());
    }
}
