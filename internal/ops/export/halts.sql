-- The beginning and the end of each halt, in each shard.
CREATE TABLE halts (
    halt       text COLLATE "C" NOT NULL,
    shard      text COLLATE "C" NOT NULL,
    resume     boolean NOT NULL, -- True for its end.
    epoch      bigint NOT NULL,
    decided_at timestamptz NOT NULL,
    asked_by   text,
    leap       bigint NOT NULL,  -- What a salvage or a restore added to every market's version.
    PRIMARY KEY (halt, shard, resume)
)
