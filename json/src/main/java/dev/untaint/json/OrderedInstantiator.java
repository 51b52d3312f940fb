package dev.untaint.json;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.function.Supplier;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.module.SimpleValueInstantiators;

/**
 * Creates sets and maps that keep the order of their JSON. The hash of an enum differs between JVMs, and that of a
 * record between versions, so a resumed handler would diverge. Immutable.
 */
final class OrderedInstantiator extends ValueInstantiator.Base {
    /** Jackson's own instantiators for these classes precede all added ones, so they must be replaced. */
    private static final class Registry extends SimpleValueInstantiators {
        private static final long serialVersionUID = 1;

        @Override
        public ValueInstantiator modifyValueInstantiator(
                DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator instantiator) {
            JavaType type = bean.getType();
            if (type.hasRawClass(HashSet.class)) {
                return new OrderedInstantiator(HashSet.class, LinkedHashSet::new, HashSet::new);
            }
            return type.hasRawClass(HashMap.class)
                    ? new OrderedInstantiator(HashMap.class, LinkedHashMap::new, HashMap::new)
                    : instantiator;
        }
    }

    private final Supplier<Object> ordered;
    private final Supplier<Object> hashed;

    private OrderedInstantiator(Class<?> type, Supplier<Object> ordered, Supplier<Object> hashed) {
        super(type);
        this.ordered = ordered;
        this.hashed = hashed;
    }

    static JacksonModule createModule() {
        return new SimpleModule("ordered-collections").setValueInstantiators(new Registry());
    }

    @Override
    public boolean canCreateUsingDefault() {
        return true;
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) {
        return (EarlierMapping.usesHashOrder() ? hashed : ordered).get();
    }
}
