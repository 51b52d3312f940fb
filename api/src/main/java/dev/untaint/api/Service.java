package dev.untaint.api;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable definition of a service: its handlers, operations, effects and rules, each by name.
 *
 * {@snippet :
 * static final Field<Long> BALANCE = Field.int64("balance");
 * static final CommandRef<Sale, Void> SETTLE = CommandRef.of("ledger", "settle", Sale.class);
 * static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
 *
 * Service ledger = Service.named("ledger")
 *         .voidCommand(SETTLE, (context, sale) -> {
 *             long rate = context.call(Sellers.GET_PAYOUT_RATE, sale.sellerId());
 *             context.add(BALANCE, sale.priceCents() * rate / 10_000);
 *             context.emit(RECEIPT_EMAIL, new Receipt(sale));
 *         }, HandlerOption.RESUBMITTABLE)
 *         .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), HandlerOption.PUBLIC)
 *         .effect(RECEIPT_EMAIL, mailer::sendReceipt)
 *         .rule("balance is not negative", (key, fields) -> fields.getOrDefault(BALANCE, 0L) >= 0)
 *         .build();
 * }
 */
public final class Service {
    private static final int MAX_VERSION_LENGTH = 256;

    private final String name;
    private final String version;
    private final Map<String, HandlerDefinition<?, ?>> handlers;
    private final Map<String, Operation<?, ?>> operations;
    private final Map<String, EffectDefinition<?>> effects;
    private final Map<String, KeyRule> rules;
    private final Map<String, Field<?>> pinnedFields;
    private final List<Service> earlierVersions;
    private final @Nullable Authenticator authenticator;

    private Service(Builder builder) {
        name = builder.name;
        version = builder.version != null
                ? builder.version
                : CodeChecksum.computeChecksum(builder.definingClass, builder.handlerClasses);
        handlers = copyInOrder(builder.handlers);
        operations = copyInOrder(builder.operations);
        effects = copyInOrder(builder.effects);
        rules = copyInOrder(builder.rules);
        pinnedFields = copyInOrder(builder.pinnedFields);
        earlierVersions = List.copyOf(builder.earlierVersions.values());
        authenticator = builder.authenticator;
        if (builder.earlierVersions.containsKey(version)) {
            throw new IllegalArgumentException(
                    "version '%s' of service '%s' is also an earlier one; give each its own with version()"
                            .formatted(version, name));
        }
    }

    /** Starts the definition of the service {@code name}. */
    public static Builder named(String name) {
        return new Builder(
                name,
                StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                        .getCallerClass());
    }

    /** Returns the service's name. */
    public String name() {
        return name;
    }

    /** Returns the version that the history records: see {@link Builder#version}. */
    public String version() {
        return version;
    }

    /** Returns the handlers by name. */
    public Map<String, HandlerDefinition<?, ?>> handlers() {
        return handlers;
    }

    /** Returns the service-defined operations by name. */
    public Map<String, Operation<?, ?>> operations() {
        return operations;
    }

    /** Returns the effect types by name. */
    public Map<String, EffectDefinition<?>> effects() {
        return effects;
    }

    /** Returns the rules by name. */
    public Map<String, KeyRule> rules() {
        return rules;
    }

    /** Returns the names of the fields that the service {@link Builder#pin pins}. */
    public Set<String> pinnedFields() {
        return pinnedFields.keySet();
    }

    /** Returns the {@link Builder#earlierVersion earlier versions}, in the order of their registration. */
    public List<Service> earlierVersions() {
        return earlierVersions;
    }

    /** Returns the authenticator, or null if only gateways may call the service. */
    public @Nullable Authenticator authenticator() {
        return authenticator;
    }

    private static <V> Map<String, V> copyInOrder(Map<String, V> entries) {
        return Collections.unmodifiableMap(new LinkedHashMap<>(entries));
    }

    /** Collects a service's definitions. An empty or duplicate name throws {@link IllegalArgumentException}. */
    public static final class Builder {
        private final String name;
        private final Map<String, HandlerDefinition<?, ?>> handlers = new LinkedHashMap<>();
        private final Map<String, Operation<?, ?>> operations = new LinkedHashMap<>();
        private final Map<String, EffectDefinition<?>> effects = new LinkedHashMap<>();
        private final Map<String, KeyRule> rules = new LinkedHashMap<>();
        private final Map<String, Field<?>> pinnedFields = new LinkedHashMap<>();
        private final Map<String, Service> earlierVersions = new LinkedHashMap<>();
        private final Set<Class<?>> handlerClasses = new HashSet<>();
        private final Class<?> definingClass;
        private @Nullable Authenticator authenticator;
        private @Nullable String version;

        private Builder(String name, Class<?> definingClass) {
            if (name.isEmpty()) {
                throw new IllegalArgumentException("service name must not be empty");
            }
            this.name = name;
            this.definingClass = definingClass;
        }

        /**
         * Names this version of the code, such as a commit, in at most 256 characters. The history records which
         * version ran each step. The default is a checksum of the class that calls {@link Service#named}, those of the
         * handlers, and all that they refer to. It does not cover settings, resources or code that is only injected.
         */
        public Builder version(String codeVersion) {
            if (codeVersion.length() > MAX_VERSION_LENGTH) {
                throw new IllegalArgumentException(
                        "version has " + codeVersion.length() + " characters; the limit is " + MAX_VERSION_LENGTH);
            }
            version = codeVersion;
            return this;
        }

        /** Registers a query handler. */
        public <I, O> Builder query(QueryRef<I, O> ref, QueryHandler<I, O> handler, HandlerOption... options) {
            return addHandler(new HandlerDefinition.Query<>(ref, handler, Set.copyOf(List.of(options))), handler);
        }

        /** Registers a query handler that has no input. */
        public <O> Builder query(
                QueryRef<Void, O> ref, Function<QueryContext, @Nullable O> handler, HandlerOption... options) {
            QueryHandler<Void, O> adapter = (context, input) -> handler.apply(context);
            return addHandler(new HandlerDefinition.Query<>(ref, adapter, Set.copyOf(List.of(options))), handler);
        }

        /** Registers a command handler. */
        public <I, O> Builder command(CommandRef<I, O> ref, CommandHandler<I, O> handler, HandlerOption... options) {
            return addHandler(new HandlerDefinition.Command<>(ref, handler, Set.copyOf(List.of(options))), handler);
        }

        /** Registers a command handler that has no output. */
        public <I> Builder voidCommand(
                CommandRef<I, Void> ref, BiConsumer<CommandContext, I> handler, HandlerOption... options) {
            CommandHandler<I, Void> adapter = (context, input) -> {
                handler.accept(context, input);
                return null;
            };
            return addHandler(new HandlerDefinition.Command<>(ref, adapter, Set.copyOf(List.of(options))), handler);
        }

        /** Registers an operation for {@link CommandContext#apply}. */
        public Builder operation(Operation<?, ?> operation) {
            return register("operation", operations, operation.name(), operation);
        }

        /** Registers an irreversible effect type. */
        public <P> Builder effect(EffectType<P> type, EffectHandler<P> handler) {
            return registerEffect(type, (id, payload, _) -> handler.execute(id, payload), null);
        }

        /** Registers an effect type that a repair reverses with {@code compensator}. */
        public <P> Builder effect(EffectType<P> type, EffectHandler<P> handler, Compensator<P> compensator) {
            return registerEffect(type, (id, payload, _) -> handler.execute(id, payload), compensator);
        }

        /** Registers an irreversible effect type whose handler gets a token for the commands that it causes. */
        public <P> Builder causalEffect(EffectType<P> type, CausalEffectHandler<P> handler) {
            return registerEffect(type, (id, payload, cause) -> handler.execute(id, payload, cause.get()), null);
        }

        /** Like the other overload, for an effect type that a repair reverses with {@code compensator}. */
        public <P> Builder causalEffect(
                EffectType<P> type, CausalEffectHandler<P> handler, Compensator<P> compensator) {
            return registerEffect(type, (id, payload, cause) -> handler.execute(id, payload, cause.get()), compensator);
        }

        private <P> Builder registerEffect(
                EffectType<P> type, EffectDefinition.Action<P> action, @Nullable Compensator<P> compensator) {
            return register("effect", effects, type.name(), new EffectDefinition<>(type, action, compensator, null));
        }

        /** Adds {@code reconciler} to {@code type}, which must already be registered, without a compensator. */
        public <P> Builder reconciler(EffectType<P> type, Reconciler<P> reconciler) {
            EffectDefinition<?> registered = effects.get(type.name());
            if (registered == null || !registered.type().equals(type)) {
                throw new IllegalArgumentException(
                        "effect '%s' must be registered in service '%s' before its reconciler"
                                .formatted(type.name(), name));
            }
            if (registered.compensator() != null || registered.reconciler() != null) {
                throw new IllegalArgumentException(
                        "effect '%s' of service '%s' already has a compensator or a reconciler"
                                .formatted(type.name(), name));
            }
            @SuppressWarnings("unchecked") // Equal effect types have the same payload type.
            EffectDefinition.Action<P> handler = (EffectDefinition.Action<P>) registered.handler();
            effects.put(type.name(), new EffectDefinition<>(type, handler, null, reconciler));
            return this;
        }

        /** Registers an invariant of the service's keys. */
        public Builder rule(String ruleName, KeyRule rule) {
            return register("rule", rules, ruleName, rule);
        }

        /** Sets what establishes the principal of a call that has none from a trusted gateway. */
        public Builder authenticator(Authenticator clientAuthenticator) {
            authenticator = clientAuthenticator;
            return this;
        }

        /**
         * Pins {@code field} on every key: no repair removes, adds or moves a write to it. Pin what the outside world
         * has copied, such as an order counter. A pin is permanent once it is deployed.
         */
        public Builder pin(Field<?> field) {
            return register("pinned field", pinnedFields, field.name(), field);
        }

        /**
         * Keeps the handlers of an earlier deployment for replays. A call at the time of {@code earlier}'s {@link
         * #version} is replayed with its handler. Live calls never use it. Register the oldest version first.
         *
         * <p>{@code earlier} needs only the handlers that the next version has changed, if that is registered too. A
         * replay of a version that is not registered needs a confirmation. Its other definitions are not used: its
         * handlers have the operations and effect types of this service.
         */
        public Builder earlierVersion(Service earlier) {
            if (!earlier.name.equals(name) || !earlier.earlierVersions.isEmpty()) {
                throw new IllegalArgumentException(
                        "earlier version '%s' of service '%s' must have that name, and no earlier versions of its own"
                                .formatted(earlier.version, name));
            }
            return register("earlier version", earlierVersions, earlier.version, earlier);
        }

        /** Returns the service. */
        public Service build() {
            return new Service(this);
        }

        private Builder addHandler(HandlerDefinition<?, ?> definition, Object handler) {
            HandlerRef<?, ?> ref = definition.ref();
            if (!ref.service().equals(name)) {
                throw new IllegalArgumentException(
                        "handler '%s' belongs to service '%s', not '%s'".formatted(ref.name(), ref.service(), name));
            }
            // A lambda has no class file of its own.
            handlerClasses.add(handler.getClass().getNestHost());
            return register("handler", handlers, ref.name(), definition);
        }

        private <V> Builder register(String kind, Map<String, V> entries, String entryName, V entry) {
            if (entryName.isEmpty()) {
                throw new IllegalArgumentException("%s name must not be empty in service '%s'".formatted(kind, name));
            }
            if (entries.putIfAbsent(entryName, entry) != null) {
                throw new IllegalArgumentException(
                        "%s '%s' is registered twice in service '%s'".formatted(kind, entryName, name));
            }
            return this;
        }
    }
}
