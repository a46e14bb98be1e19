// Node's query builders and ORMs, each with its default settings: they migrate, reflect, and store a few rows.

const assert = require('node:assert/strict');

const { PGHOST: host, PGPORT: port, PGUSER: user, PGPASSWORD: password, PGDATABASE: database } = process.env;
const url = `postgres://${user}:${password}@${host}:${port}/${database}`;

const checks = {
  async knex() {
    const knex = require('knex')({ client: 'pg', connection: url });
    const migration = {
      up: ({ schema }) =>
        schema
          .createTable('wallets', (table) => {
            table.bigIncrements();
            table.string('owner').notNullable().unique().comment('who');
            table.enu('kind', ['debit', 'credit'], { useNative: true, enumName: 'wallet_kind' });
            table.jsonb('notes').defaultTo('{}');
            table.timestamps(true, true);
          })
          .alterTable('wallets', (table) => {
            table.text('owner').notNullable().alter();
            table.renameColumn('notes', 'details');
          }),
      down: ({ schema }) => schema.dropTable('wallets').raw('drop type wallet_kind'),
    };
    const migrationSource = { getMigrations: async () => ['a'], getMigrationName: String, getMigration: () => migration };
    await knex.migrate.latest({ migrationSource });
    await knex('wallets').insert([{ owner: 'a' }, { owner: 'b', kind: 'debit' }]);
    await knex.transaction((it) => it('wallets').insert({ owner: 'a', details: { n: 1 } }).onConflict('owner').merge());
    assert.deepEqual(await knex('wallets').whereJsonSupersetOf('details', { n: 1 }).pluck('owner'), ['a']);
    assert.equal((await knex('wallets').columnInfo('owner')).type, 'text');
    await knex.migrate.rollback({ migrationSource });
    assert.ok(!(await knex.schema.hasTable('wallets')));
    await knex.destroy();
  },

  async sequelize() {
    const { Sequelize, DataTypes } = require('sequelize');
    const sequelize = new Sequelize(url, { logging: false });
    const Payer = sequelize.define('Payer', {
      name: { type: DataTypes.STRING, unique: true },
      state: DataTypes.ENUM('open', 'closed'),
      tags: DataTypes.ARRAY(DataTypes.TEXT),
    });
    const Bill = sequelize.define('Bill', { amount: DataTypes.DECIMAL(12, 2), details: DataTypes.JSONB });
    Payer.hasMany(Bill);
    await sequelize.sync({ force: true });
    await sequelize.sync({ alter: true });
    const [payer] = await Payer.findOrCreate({ where: { name: 'a' }, defaults: { state: 'open', tags: ['x'] } });
    await Bill.bulkCreate([1, 2].map((n) => ({ amount: n, details: { n }, PayerId: payer.id })));
    await Payer.upsert({ name: 'a', state: 'closed' });
    const found = await Payer.findOne({ include: { model: Bill, where: { details: { n: 2 } } } });
    assert.deepEqual([found.state, found.Bills[0].amount], ['closed', '2.00']);
    assert.equal((await sequelize.getQueryInterface().getForeignKeyReferencesForTable('Bills')).length, 1);
    await sequelize.drop({});
    await sequelize.close();
  },

  async typeorm() {
    const { DataSource, EntitySchema } = require('typeorm');
    const bank = new EntitySchema({
      name: 'bank',
      columns: {
        id: { type: 'uuid', primary: true, generated: 'uuid' },
        name: { type: 'varchar', length: 40, unique: true, default: 'none' },
        state: { type: 'enum', enum: ['open', 'closed'], default: 'open' },
        opened: { type: 'timestamptz', createDate: true },
      },
    });
    const branch = new EntitySchema({
      name: 'branch',
      columns: {
        id: { type: 'int', primary: true, generated: true },
        cash: { type: 'numeric', precision: 12, scale: 2, default: 0 },
        cents: { type: 'numeric', generatedType: 'STORED', asExpression: 'cash * 100' },
      },
      relations: { bank: { type: 'many-to-one', target: 'bank', onDelete: 'CASCADE', cascade: true } },
      indices: [{ columns: ['cash'] }],
      checks: [{ expression: 'cash >= 0' }],
    });
    const source = await new DataSource({ type: 'postgres', url, entities: [bank, branch] }).initialize();
    await source.synchronize();
    assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
    await source.getRepository(branch).save({ cash: 5, bank: { name: 'a' } });
    const [[found], count] = await source.getRepository(branch).findAndCount({ relations: { bank: true }, take: 5 });
    assert.deepEqual([count, found.cents, found.bank.state], [1, '500.00', 'open']);
    await source.dropDatabase();
    await source.destroy();
  },
};

checks[process.argv[2]]().catch((error) => {
  console.error(error);
  process.exit(1);
});
