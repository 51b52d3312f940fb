package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.temporal.TemporalAccessor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Reads {@code y} as {@code u} in a {@code java.time} pattern without an era. A strict formatter resolves a year of
 * era only with its era, so it would refuse every date.
 */
final class YearPatternIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    /** An even number of quotes follows a letter that is not in a literal. */
    private static final String UNQUOTED = "(?=[^']*(?:'[^']*'[^']*)*$)";

    private static final Pattern YEAR_OF_ERA = Pattern.compile("y" + UNQUOTED);
    private static final Pattern ERA = Pattern.compile("G" + UNQUOTED);

    @Override
    public JsonFormat.@Nullable Value findFormat(MapperConfig<?> config, Annotated annotated) {
        JsonFormat.Value format = super.findFormat(config, annotated);
        if (format == null
                || !format.hasPattern()
                || ERA.matcher(format.getPattern()).find()) {
            return format;
        }
        JavaType type = annotated instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
                ? setter.getParameterType(0)
                : annotated.getType();
        while (type.getContentType() != null) {
            type = type.getContentType();
        }
        return type.isTypeOrSubTypeOf(TemporalAccessor.class)
                ? format.withPattern(YEAR_OF_ERA.matcher(format.getPattern()).replaceAll("u"))
                : format;
    }
}
