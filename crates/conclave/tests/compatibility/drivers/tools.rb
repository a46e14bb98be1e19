# Active Record with its default settings: it migrates, dumps its schema, and stores a few rows.

require "active_record"
require "stringio"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false

class OpenBooks < ActiveRecord::Migration[6.1]
  def change
    create_table(:payers) do |table|
      table.string :name, null: false, default: "none", index: { unique: true }
      table.jsonb :details, default: {}
      table.text :tags, array: true, default: []
      table.integer :lock_version
      table.timestamps
    end
    create_table(:bills, comment: "unpaid") do |table|
      table.references :payer, foreign_key: true
      table.decimal :amount, precision: 12, scale: 2, default: -1
      table.interval :term
    end
    add_check_constraint :bills, "amount <> 0", name: "not_zero"
    rename_table :bills, :invoices
  end
end

class Payer < ActiveRecord::Base
  has_many :invoices, dependent: :destroy
end

class Invoice < ActiveRecord::Base; end

def expect(found, wanted) = found == wanted || abort("#{found.inspect} is not #{wanted.inspect}")

connection = ActiveRecord::Base.connection
migrator = ->(way) { ActiveRecord::Migrator.new(way, [OpenBooks.new("OpenBooks", 1)], connection.schema_migration) }
migrator.(:up).migrate
payer = Payer.create!(details: { n: 1 }, tags: ["x"])
payer.with_lock { payer.invoices.create!([{ amount: 2, term: 1.month + 2.days }, {}]) }
Payer.upsert_all([{ name: "b", created_at: Time.now, updated_at: Time.now }], unique_by: :name)
expect(Payer.joins(:invoices).group(:name).sum(:amount), { "none" => 1 })
expect([Payer.new.name, Invoice.new.amount, Invoice.first.term], ["none", -1, 1.month + 2.days])
schema = ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string
['add_foreign_key "invoices", "payers"', 'default: [], array: true', 'default: {}', '"not_zero"'].each do |part|
  schema.include?(part) || abort(schema)
end
connection.disable_referential_integrity { connection.truncate_tables("payers", "invoices") }
connection.reset_pk_sequence!("payers")
connection.reset!
migrator.(:down).migrate
expect(connection.table_exists?(:payers), false)
