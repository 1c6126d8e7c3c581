// The parts of the API's answers that the page uses. docs/openapi.yaml describes them.

export interface Entry {
  kind: "received" | "sent" | "outcome" | "gap";
  id: string;
  with: string;
  body?: string;
  at?: string;
  key?: string;
  urgent?: boolean;
  state?: "delivered" | "failed";
  reason?: "expired" | "unconfirmed" | "unknown";
}

export interface ConversationPage {
  kept: boolean;
  afresh: boolean;
  entries: Entry[];
  more: boolean;
  cursor: string;
  inbox_cursor: string;
  trouble: string;
}

export interface Link {
  name: string;
  address: string;
  up: boolean;
  delay_ms: number;
  loss: number;
  queued: number;
}

export interface Status {
  name: string;
  network: string;
  uptime_s: number;
  friends: Link[];
  mail: { caught_up: boolean; keepers: string[]; pending: number; unread: number; inbox_used: number };
  store: { error: string };
}

export interface Split {
  shares: { friend: string; share: number }[];
}
