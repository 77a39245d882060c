-- One Tarantool instance. Its arguments are its directory, its address and, for a replica, the primary's address.
local primary = arg[3]
box.cfg{
    work_dir = arg[1], listen = arg[2], replication = primary, read_only = primary ~= nil,
    wal_mode = 'fsync', checkpoint_interval = 0, memtx_memory = 4 * 2^30, net_msg_max = 8192, readahead = 2^20, log_level = 4,
}
if primary then return end

local kv = box.schema.space.create('kv', {id = 600})
kv:create_index('key', {parts = {1, 'string'}})

-- commit makes the writes if all that was read is unchanged. A row is a key and its value, and an empty value stands for none.
function commit(reads, writes)
    for _, read in ipairs(reads) do
        local row = kv:get(read[1])
        if (row and row[2] or '') ~= read[2] then return false end
    end
    box.begin()
    for _, write in ipairs(writes) do
        if write[2] == '' then kv:delete(write[1]) else kv:replace(write) end
    end
    box.commit()
    return true
end

-- following counts the replicas that the primary's writes go to.
function following()
    local count = 0
    for _, replica in pairs(box.info.replication) do
        if replica.downstream and replica.downstream.status == 'follow' then count = count + 1 end
    end
    return count
end

box.schema.user.grant('guest', 'super')
