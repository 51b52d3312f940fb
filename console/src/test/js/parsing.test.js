import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { parseIdsFile } from "../../main/resources/dev/untaint/console/lib/ids-file.js";
import { parseTime } from "../../main/resources/dev/untaint/console/lib/time.js";

describe("parseIdsFile", () => {
  it("reads a plain list without blank lines and duplicates", () => {
    assert.deepEqual(parseIdsFile(Buffer.from("r1\r\n\r\n r2 \nr1")), { holdsTraceIds: false, ids: ["r1", "r2"] });
  });

  it("reads the id column of CSV with quoted delimiters, quotes and line breaks", () => {
    const csv = '\ufeffsep=;\r\n"a,b";Request ID\r\n"x;""y""\nz";"r1"\r\n;r2\r\n;\r\n';
    assert.deepEqual(parseIdsFile(Buffer.from(csv)), { holdsTraceIds: false, ids: ["r1", "r2"] });
  });

  it("reads trace ids from UTF-16 in either byte order", () => {
    const bytes = Buffer.from("\ufefftime\ttraceId\n10:00\tabc\n", "utf16le");
    assert.deepEqual(parseIdsFile(bytes), { holdsTraceIds: true, ids: ["abc"] });
    assert.deepEqual(parseIdsFile(bytes.swap16()), { holdsTraceIds: true, ids: ["abc"] });
  });

  it("refuses a file whose ids are missing or ambiguous", () => {
    assert.throws(() => parseIdsFile(Buffer.from("")), /no id/);
    assert.throws(() => parseIdsFile(Buffer.from("a,b\n1,2")), /none is named request_id/);
    assert.throws(() => parseIdsFile(Buffer.from("note,request_id\nx,r1\ny,")), /row 2/);
  });
});

describe("parseTime", () => {
  it("accepts a time with a zone, and a relative time", () => {
    for (const text of [
      "2027-01-07 10:00 UTC",
      "2027-01-07 10:00:00.000Z",
      "2027-01-07T11:00+01:00",
      "2027-01-07 05:00 -05",
      "2 hours ago",
    ]) {
      assert.equal(parseTime(text, Date.parse("2027-01-07T12:00:00Z")), "2027-01-07T10:00:00.000Z", text);
    }
    assert.equal(parseTime(" "), undefined);
  });

  it("refuses an ambiguous or invalid time", () => {
    assert.throws(() => parseTime("2027-01-07 10:00"), /ambiguous/);
    assert.throws(() => parseTime("2027-01-07 10:00 CST"), /ambiguous/);
    assert.throws(() => parseTime("01/07/2027"), /not a time/);
    assert.throws(() => parseTime("2027-02-30 10:00 UTC"), /not a valid/);
  });
});
