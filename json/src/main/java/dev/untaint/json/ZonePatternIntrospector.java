package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/** Keeps Jackson from appending a zone id to a time with a pattern, which that pattern could then not parse. */
final class ZonePatternIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonFormat.@Nullable Value findFormat(MapperConfig<?> config, Annotated annotated) {
        JsonFormat.Value format = super.findFormat(config, annotated);
        return format != null
                        && format.hasPattern()
                        && format.getFeature(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID) == null
                ? format.withoutFeature(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID)
                : format;
    }
}
