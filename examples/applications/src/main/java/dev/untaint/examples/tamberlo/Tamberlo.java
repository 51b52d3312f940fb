package dev.untaint.examples.tamberlo;

import dev.untaint.api.Application;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The Tamberlo application: twelve services with business logic, and up to 58 {@link SupportingServices}. */
public final class Tamberlo implements Application {
    public static final String NAME = "tamberlo";
    public static final int MAX_SERVICE_COUNT = 70;
    public static final int DEFAULT_SUPPORTING_KEY_COUNT = 5_000;

    static final List<String> CORE_SERVICES = List.of(
            Gateway.NAME,
            Config.NAME,
            Catalog.NAME,
            Seller.NAME,
            Loyalty.NAME,
            Inventory.NAME,
            Order.NAME,
            Payment.NAME,
            Pricing.NAME,
            Ledger.NAME,
            Payout.NAME,
            Notification.NAME);

    /** Returns the names of the services of a deployment with {@code serviceCount} services, from 12 to 70. */
    public static List<String> getServiceNames(int serviceCount) {
        return Stream.concat(
                        CORE_SERVICES.stream(),
                        new SupportingServices(serviceCount, DEFAULT_SUPPORTING_KEY_COUNT).getNames().stream())
                .toList();
    }

    @Override
    public String name() {
        return NAME;
    }

    /**
     * Reads the settings {@code service_count} (default 12), {@code supporting_key_count} (per service),
     * {@code reconcile_payouts} (default true) and {@code effect_url} (see {@link EffectEndpoint}).
     */
    @Override
    public List<Service> services(Map<String, String> settings) {
        String serviceCount = settings.getOrDefault("service_count", Integer.toString(CORE_SERVICES.size()));
        String keyCount = settings.getOrDefault("supporting_key_count", Integer.toString(DEFAULT_SUPPORTING_KEY_COUNT));
        var supporting = new SupportingServices(Integer.parseInt(serviceCount), Integer.parseInt(keyCount));
        var effects = new EffectEndpoint(settings);
        var builders = new ArrayList<>(List.of(
                new Gateway(supporting).define(),
                Config.define(),
                supporting.addFallbackHandlers(Catalog.define()),
                Seller.define(),
                Loyalty.define(effects),
                Inventory.define(),
                Order.define(),
                Payment.define(),
                Pricing.define(),
                new Ledger(supporting).define(),
                Payout.define(effects, !"false".equals(settings.get("reconcile_payouts"))),
                Notification.define(effects)));
        builders.addAll(supporting.define());
        List<String> names = getServiceNames(builders.size());
        return IntStream.range(0, builders.size())
                .mapToObj(index ->
                        Audit.addHandler(names.get(index), builders.get(index)).build())
                .toList();
    }
}
