package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Refuses an object of a client's input that lacks a primitive member, which would become 0 or false. Jackson's own
 * required properties cover only constructors, not fields and setters. Immutable.
 */
final class CompleteObjectDeserializer extends DelegatingDeserializer {
    /** The scalar members that the innermost object has had so far. It is an attribute of the context. */
    private record PresentMembers(Set<String> names) {}

    /** The accessors of the primitive members that may have an initializer, by name. */
    private final Map<String, AnnotatedMember> accessors;

    CompleteObjectDeserializer(ValueDeserializer<?> delegate, BeanDescription bean) {
        this(delegate, new HashMap<>());
        for (BeanPropertyDefinition property : bean.findProperties()) {
            if (!property.hasConstructorParameter()
                    && property.getRawPrimaryType().isPrimitive()
                    && property.couldSerialize()) {
                property.getAccessor().fixAccess(false);
                accessors.put(property.getName(), property.getAccessor());
            }
        }
    }

    private CompleteObjectDeserializer(ValueDeserializer<?> delegate, Map<String, AnnotatedMember> accessors) {
        super(delegate);
        this.accessors = accessors;
    }

    static void markPresent(DeserializationContext context, String memberName) {
        if (context.getAttribute(PresentMembers.class) instanceof PresentMembers members) {
            members.names.add(memberName);
        }
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
        return new CompleteObjectDeserializer(delegate, accessors);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
        if (!(getDelegatee() instanceof BeanDeserializerBase bean)
                || (parser.hasCurrentToken() && parser.currentToken().isScalarValue())
                || bean.getValueInstantiator().canCreateUsingDelegate()
                || bean.getValueInstantiator().canCreateUsingArrayDelegate()) {
            return super.deserialize(parser, context); // The input has no members of this type.
        }
        Object enclosingMembers = context.getAttribute(PresentMembers.class);
        PresentMembers members = new PresentMembers(new HashSet<>());
        context.setAttribute(PresentMembers.class, members);
        Object value;
        try {
            value = super.deserialize(parser, context);
        } finally {
            context.setAttribute(PresentMembers.class, enclosingMembers);
        }
        for (Iterator<SettableBeanProperty> properties = bean.properties(); properties.hasNext(); ) {
            SettableBeanProperty property = properties.next();
            if (property.getType().isPrimitive()
                    && property.getValueDeserializer() instanceof ExactScalarDeserializer scalar
                    && !members.names.contains(scalar.getMemberName())
                    && !isOptional(property, value)) {
                context.reportInputMismatch(this, "the member '%s' is missing", property.getName());
            }
        }
        return value;
    }

    private boolean isOptional(SettableBeanProperty property, Object value) {
        Nulls nulls = property.getMetadata().getValueNulls();
        AnnotatedMember accessor = accessors.get(property.getName());
        JsonInclude include = property.getAnnotation(JsonInclude.class);
        include = include == null ? property.getContextAnnotation(JsonInclude.class) : include;
        return nulls == Nulls.SKIP
                || nulls == Nulls.AS_EMPTY
                || (include != null && include.value() == JsonInclude.Include.NON_DEFAULT)
                || property.isIgnorable()
                || (accessor != null
                        && !accessor.getValue(value)
                                .equals(ClassUtil.defaultValue(
                                        property.getType().getRawClass())));
    }
}
