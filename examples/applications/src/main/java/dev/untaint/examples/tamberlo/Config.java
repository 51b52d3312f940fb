package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** The platform's configuration, all of it in the integer fields of one key. */
public final class Config {
    public static final String NAME = "config";
    public static final String KEY = "platform";

    /** Read by the gateway, for a large share of all requests. */
    public static final Field<Long> TERMS_VERSION = Field.int64("terms_version");

    /** Read only when a buyer opens a dispute. */
    public static final Field<Long> DISPUTE_WINDOW_DAYS = Field.int64("dispute_window_days");

    public static final Field<Long> CAMPAIGN_ID = Field.int64("campaign_id");

    static final QueryRef<String, Long> GET_SETTING = QueryRef.of(NAME, "get_setting", String.class, Long.class);
    static final CommandRef<Setting, Void> SET_SETTING = CommandRef.of(NAME, "set_setting", Setting.class);
    static final CommandRef<Setting, Void> SAVE_ALL = CommandRef.of(NAME, "save_all", Setting.class);

    private Config() {}

    /** The value of one configuration field. */
    public record Setting(String name, long value) {}

    static Service.Builder define() {
        return Service.named(NAME)
                .query(GET_SETTING, (context, name) -> context.getOrDefault(Field.int64(name), 0L))
                .voidCommand(SET_SETTING, Config::setSetting)
                .voidCommand(SAVE_ALL, Config::saveAll);
    }

    private static void setSetting(CommandContext context, Setting setting) {
        context.set(Field.int64(setting.name()), setting.value());
    }

    /** Writes every field back, as an admin form does, with one of them edited. */
    private static void saveAll(CommandContext context, Setting edited) {
        FieldValues current = context.getAll();
        for (String name : current.names()) {
            if (!name.equals(edited.name())) {
                Field<Long> field = Field.int64(name);
                context.set(field, current.getOrDefault(field, 0L));
            }
        }
        setSetting(context, edited);
    }
}
