package dev.untaint.examples.ordinary;

import dev.untaint.api.Application;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;
import java.util.List;
import java.util.Map;

/**
 * A marketplace whose data is not modelled to limit taint: it has JSON records, an order counter, idempotency keys and
 * a nightly payout. A removal would undo nearly all orders after an attack, so it relies on a replay.
 */
public final class OrdinaryTamberlo implements Application {
    public static final String NAME = "tamberlo-ordinary";

    @Override
    public String name() {
        return NAME;
    }

    /** Reads the setting {@code effect_url}: see {@link EffectEndpoint}. */
    @Override
    public List<Service> services(Map<String, String> settings) {
        var effects = new EffectEndpoint(settings);
        return List.of(
                Buyers.define(effects), Listings.define(), Orders.define(), Sellers.define(), Accounts.define(effects));
    }
}
