/** What an element can contain. A string always becomes a text node, and null, undefined and false are omitted. */
type Content = Node | string | null | undefined | false | Content[];

/** Query parameters. Null, undefined and empty values are omitted. */
type Query = Record<string, string | null | undefined>;

interface PageContext {
  /** The path segments after the page's name. */
  segments: string[];
  query: Record<string, string>;
  /** Aborted when the page is replaced, which ends its requests and polling. */
  signal: AbortSignal;
  isOperator: boolean;
}

interface RepairContext extends PageContext {
  /** The status at the time when the tab was rendered. */
  repair: Api.Repair;
  /** The repair's path, in the admin API and in the console. */
  path: string;
}

interface Column<Row> {
  title: string;
  render: (row: Row) => Content;
  isNumeric?: boolean;
}

interface Field {
  name: string;
  /** The name in the admin API's error messages, if it differs. */
  apiName?: string;
  label: string;
  value?: string;
  placeholder?: string;
  hint?: string;
  isRequired?: boolean;
  /** The type of an input element, or "textarea". */
  type?: string;
  /** The label of each value of a select element. */
  options?: Record<string, string>;
}
