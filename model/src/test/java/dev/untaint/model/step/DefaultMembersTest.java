package dev.untaint.model.step;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefaultMembersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            [{'n':1,'x':null},{'n':12,'x':null}]             | [{'n':12},{'n':1}]
            {'a':'[{,','s':[{'n':1,'x':0},{'n':12,'x':0}]}   | {'a':'[{,','s':[{'n':12},{'n':1}]}
            [{'n':2,'x':null},{'n':1,'x':null}]              | [{'n':2},{'n':1}]
            """)
    void givesASetTheOrderThatItHadWithoutTheMembers(String json, String expected) {
        assertThat(removeMembers(json)).isEqualTo(expected).isEqualTo(removeMembers(expected));
    }

    @Test
    void sortsByAnEarlierMemberThatIsTheDefaultInOnlySomeElements() {
        assertThat(removeMembers("[{'a':0,'n':1,'x':null},{'a':0,'n':12,'x':null},{'a':1,'n':5,'x':null}]"))
                .isEqualTo("[{'n':12},{'n':1},{'a':1,'n':5}]")
                .isEqualTo(removeMembers("[{'a':0,'n':12},{'a':0,'n':1},{'a':1,'n':5}]"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"[{", "[{'", "{'[{", "[{]", "['[{\\", "[,[{,]"})
    void keepsTheLengthOfBytesThatAreNoJson(String text) {
        assertThat(removeMembers(text)).hasSameSizeAs(text);
    }

    @Test
    void digestedFormKeepsTheOrderOfAListThatHappensToBeSorted() {
        byte[] json = "[{\"n\":1,\"x\":null},{\"n\":12,\"x\":null}]".getBytes(UTF_8);

        assertThat(DefaultMembers.removeFrom(json)).asString(UTF_8).isEqualTo("[{\"n\":1},{\"n\":12}]");
    }

    private static String removeMembers(String json) {
        byte[] result = DefaultMembers.removeAndSortSets(json.replace('\'', '"').getBytes(UTF_8));
        return new String(result, UTF_8).replace('"', '\'');
    }
}
